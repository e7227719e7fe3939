# 217: A cell that comes back in other letters starts a second chain

## Found by
A model that had written none of the product, as it tested the tools for operators.

## How it showed
`bakery` was removed and put back as `Bakery`. It began a chain of its own, and searches lacked the earlier writes.

## Cause
Names that differ only in case count as the same, but only the plant file was checked for that, and not the roster.

## Fix
`init` and the cell's nodes refuse a new cell whose name differs only in case from one in the roster.

## Test
`a_removed_cell_does_not_come_back_in_other_letters`, in `crates/qgate/tests/node/removed_cells.rs`. It was seen to fail without the fix, and to pass with it.

## Cost
A cell that has never run needs `init --forget` to change its spelling.

## Attempts
Taking it for the same cell would not do, since record 0 and every signature have the old spelling.
