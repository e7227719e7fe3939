# 2240: `qgate move` left its last writes neither logged nor counted

## Found by
A model that tested the fix of [bug 2020](2020-move-discards-writes.md), on real processes.

## How it showed
Four stations each sent some 2,000 writes a second to a node while a move took the cell off it. In 2 of 3 runs, the chain lacked 3 or 4 writes that the node's TCP had acknowledged. None reached a controller.

## Cause
The node counted the writes that lay unread as it closed their connections, but told the engine only after the cell was gone. And only a sweep kept a leaving cell's writes and counts on the disk, so those since the last one were lost.

## Fix
The count comes before the removal, and a cell that is being left keeps the rest as it goes. Its next nodes log that. In 17 of 18 more runs, none was missing.
The other lacked 54 of 12,868 on an overloaded machine. That was [bug 2242](2242-move-misses-writes-of-a-stalled-node.md).

## Test
`count_of_the_writes_that_lay_unread_is_kept` covers the engine. The order of the node's two calls has no test, since only a race shows it.

## Cost
None.
