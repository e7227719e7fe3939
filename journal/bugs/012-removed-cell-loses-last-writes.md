# 12: a removed cell's last writes are hidden, pending or unsigned

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A cell was removed under load. Up to 19 confirmed writes showed in no folder's log, others stayed `pending`, and the last
second's worth was never signed, and so never archived.

## Cause
Each node closed the cell as it reloaded. Commits, outcomes and signatures all come a moment after the write, and need peers.

## Fix
A removed cell is not closed. It stays in the engine without controllers, for as long as the file lists two of its nodes.
Its writes then end like those of any removed controller, and it is signed, copied and repaired like any cell.

## Test
`the_last_writes_of_a_removed_cell_get_their_outcomes_and_signatures`, in `crates/qgate/tests/node/removed_cells.rs`.

## Cost
A removed cell costs what an idle one does, and its chain gains a note at each start and reload.

## Attempts
I first planned to drain and sign before closing. Nodes reload minutes apart and in any order, so the last one would
have had no quorum to drain with.
