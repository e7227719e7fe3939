# 1642: a hall that is removed with its nodes runs on

## Found by
A model that tested the operator's tools on real processes.

## How it showed
Going back to before a hall was added succeeded. Its cell went on taking writes, and no later revocation reached it.

## Cause
`apply` spoke only to the nodes of the new file.

## Fix
It asks the nodes that the change drops, and refuses while one of them runs a cell that goes too. It names those that don't answer, and exits with 1.

## Test
`a_running_cell_cannot_be_removed_together_with_its_nodes` and `a_node_that_is_dropped_unheard_is_named`.

## Cost
Going back past a hall's addition takes two changes. Dropping a node that is off makes `apply` exit with 1, once.

## Attempts
Delivering the revision to those nodes was weighed. A node can't run a plant file that lacks it.

The first fix knew the dropped nodes only from earlier revisions. A second model showed that it missed a plant's first, so `apply` now also asks a node for its plant file.
