# 85: `init` refuses a former address, a restored cell can't move, and moves lose updates

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
`init` said for good that a node still guarded an address which its controller had left. A cell that was restored to before
its last move could not be moved. Thirty moves side by side left up to five out of the roster.

## Cause
`init` recognised the device by its controller's name. Moves were ordered by their records' indexes, and the restored chain
was shorter than the lost move's. `move` read and wrote the roster without the key folder's lock.

## Fix
Nodes report each controller's address. A `members` record's sequence is one more than the number of the move before, and
the greater of that and its index orders it. `Roster::update` makes every change under the lock.

## Test
`the_former_address_of_a_controller_can_go_to_another_cell` in `one_chain.rs`, and in `moves.rs`
`a_cell_that_was_restored_to_before_its_move_can_move_again` and `changes_to_the_roster_that_run_side_by_side_all_count`.

## Cost
After such a restore, a former node's signatures count up to the lost move's index, and not only up to its own record.

## Attempts
Setting the roster back would lose every merge with a node that remembers the lost move. Padding the chain up to the old
index could take millions of records.
