# 126: the steps after a tamper alarm make sound folders look tampered with

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
The manual said to copy the three data folders and verify the copies. With the nodes running, all three copies were reported as cut or as lacking records.

## Cause
A copy of a running node's folder takes its log and its history at different moments. The manual didn't say to stop the node.

## Fix
The manual now has the operator stop, copy and start one node at a time, so that the cell goes on serving. The program is unchanged.

## Test
The new steps were run on three real nodes under writes, with the same pauses inside each copy, and the copies verified. No test in the repository follows these steps.
What is left is shown by `live_copy_looks_tampered` in `tools/faults/cases`, as a known issue.

## Cost
The cell has no spare while a node is being copied.

## Attempts
`verify` can't be made to pass such copies or to call them unchecked: a log that ends before a signed head is exactly what a cut leaves.
No order of copying helps either, since heads move ahead of the log while records move from the log into the history.
