# 230: A damaged log makes a draft cell count as having run

## Found by
A model that had written none of the product, as it tested the tools for operators.

## How it showed
After one node's log was damaged, `init` noted a cell of a draft as having run. Every search then had a note, and the cell couldn't be forgotten.

## Cause
`init` took a term above 0 for a chain, but a damaged log raises the term of every cell.

## Fix
Only a record shows `init` that a cell has run, besides the [marks](../births.md) in the nodes' rosters.

## Test
`a_damaged_log_is_no_sign_that_a_draft_has_run`, in `crates/qgate/tests/node/removed_cells.rs`. It was seen to fail without the fix, and to pass with it.

## Cost
None. Adding such a cell for real on the damaged node still needs `accept-loss`, as bug 198 says.

## Attempts
None failed.
