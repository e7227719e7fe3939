# 214: `status` shows full health while a member doesn't run the cell

## Found by
A model that had written none of the product, as it tried the operator's tools on commit 373e9f8.

## How it showed
After a move, the new node got a new disk before the bundles had been handed out again. Its plant file matched and its roster was old, so it never
joined. `status` showed no problem, and a planned stop of another node stopped all writes.

## Cause
A running node that lacks a cell was looked for only once the cell had no quorum.

## Fix
Such a node is now `recovering`, and a warning names the cell and the cure. `doctor` and the console share that.

## Test
`a_node_is_not_up_while_a_cell_runs_without_it` failed without the fix, and passes with it. The finder's script passes.

## Cost
None.

## Attempts
Without a quorum the node keeps its state. Otherwise every node would be `recovering` as soon as an operator added a cell to their own copy of the
file.
