# 196: A reload fails after another cell has moved

## Found by
A model that had written none of the product, as it tried the fixes for operators. The cause is its reading of the code,
and no second reader has checked it.

## How it showed
After a cell moved, `qgate init --check` failed on a node that had no part in it. The unit runs that before a reload.
This is a regression.

## Cause
`Change::checked` learns the placement of every cell from the running nodes, even with `--check`, and compares it with
the older plant file of this node.

## Fix
Open. A check should judge only the cells of its own node. Handing the new bundles to every node avoids it.

## Test
None yet.

## Cost
None, since the code is unchanged.

## Attempts
None was made.
