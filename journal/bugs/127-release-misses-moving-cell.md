# 127: `release` misses a cell whose move is pending

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
With three new nodes in the file, `qgate release` asked those, and the real ones went on serving the cell.

## Cause
It took the cell's nodes from the plant file, as the commands of [bug 74](074-pending-move-blocks-recovery.md) did.

## Fix
It places the cell by the roster first.

## Test
`a_cell_is_released_on_the_nodes_that_hold_it`, in `crates/qgate/tests/node/moves.rs`.

## Cost
None.

## Attempts
None failed.
