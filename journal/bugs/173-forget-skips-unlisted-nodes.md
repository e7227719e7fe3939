# 173: `init --forget` doesn't look for nodes that the same edit removes

## Found by
A model that was asked to break the first fixes.

## How it showed
A cell's three running nodes were replaced in the file, and `init --forget` passed. Both trios then forwarded to one controller.

## Cause
The check counted only the nodes that the file listed and that failed to answer.

## Fix
A member that the file lacks counts as one that may run the cell if its last address takes connections, as it already did when a device changes cells.

## Test
`a_cell_is_not_forgotten_while_nodes_that_have_left_the_file_run`, in the node tests.

## Cost
Up to 1.5 s for each such node. One that this computer can't reach at all passes for gone.

## Attempts
None failed.
