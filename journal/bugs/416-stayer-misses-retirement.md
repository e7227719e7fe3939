# 416: a node that missed a move's record can't form a quorum with the new node

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
One node that stays was down, and the other failed just as the old node was retired. When the first came back, two nodes were up on intact disks and took no writes. `status` named the cure.

## Cause
A node without the record begins recovery, on the assumption that the new node can't have joined without it. The fix of bug 119 ended that.

## Fix
None yet. It could accept the old node's last word.

## Test
None yet.

## Cost
None.

## Attempts
None has been made. The cause is from the finder's reading of the code.
