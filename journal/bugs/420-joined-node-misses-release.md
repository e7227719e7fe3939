# 420: a node that joins by the old node's last word misses a release

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
It forwarded writes through the released cell.

## Cause
A node adopts a release only once it has heard both peers, and such a node becomes a member without that.

## Fix
None yet. Its one witness should be enough.

## Test
None yet.

## Cost
None.

## Attempts
None has been made. The cause is from the finder's reading of the code.
