# 299: A draft cell that leaves with its nodes marks every search

## Found by
A model that was asked to break the fixes.

## How it showed
A cell that had never run left the plant file together with its nodes. Every later search had a note. The fix of bug 209 had caused this.

## Cause
The roster listed it as abandoned whether or not it had run.

## Fix
`init` retires such a cell if nothing shows that it has run, and none of its nodes takes connections at its last address.

## Test
`a_cell_that_leaves_with_its_nodes_is_retired_only_if_it_was_a_draft`, in `crates/qgate/tests/node/removed_cells.rs`. It was seen to fail without the fix, and to pass with it.

## Cost
A cell that no `init` has seen running passes for a draft if its nodes are out of reach at that moment.

## Attempts
None failed.
