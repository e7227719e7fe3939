# 119: a move with one hung disk stops the cell for good

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
One follower's disk hung, which cost the cell nothing. `qgate move` then took a sound node out first. From then on the
cell took no write, although two sound nodes were up.

## Cause
Only the two nodes that stay can commit a `members` record, and nothing takes one back. The leader allowed the stayer a lag
of 2,048 records, and the command judged nodes by a phase that a hung disk doesn't change.

## Fix
Each node writes and flushes a small file before a step. One that can't goes first if it is to leave, and stops the move if
it is to stay. The leader also appends the record only while both disks that stay hold all that is committed.

## Test
`no_sound_node_is_replaced_while_a_disk_that_stays_has_hung` in the simulator's `moves.rs`, and
`no_node_leaves_while_one_that_stays_cannot_flush` in `crates/qgate/tests/node/moves.rs`.

## Cost
A few flushes for each step, and 3 s to notice a hung disk.

## Attempts
The log alone is no evidence in a quiet cell, where a hung disk has acknowledged everything. `Fitness::SlowDisk` lasts a
minute after one slow flush, and would have refused sound moves. A disk that hangs in the moment between the test and the
record still stops the cell until it is back or replaced, as one does that fails while the new node catches up.
