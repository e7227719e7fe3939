# 209: A second init retires a cell that still runs

## Found by
A model that had written none of the product, as it tested the tools for operators.

## How it showed
A cell and its nodes left the plant file in one edit. `bundle` then asked for another `init`, after which a search had no
note of the cell, although its nodes still forwarded writes.

## Cause
Only the cell's devices showed that its nodes had never been told, and the same `init` marked those as removed.

## Fix
The roster lists such a cell as abandoned, until the file has two of its nodes again.

## Test
`a_cell_that_leaves_with_its_nodes_is_retired_only_if_it_was_a_draft`, in `crates/qgate/tests/node/removed_cells.rs`.
It was seen to fail without the fix, and to pass with it. An older test had taken the second `init` for the right result.

## Cost
Searches note such a cell until its nodes have been listed again, and taken out in an edit of their own.

## Attempts
None failed.
