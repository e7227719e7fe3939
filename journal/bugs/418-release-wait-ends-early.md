# 418: a stall ends a release's wait for its writes

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
One node stalled for 400 ms during the wait. The answer to a write that ran was thrown away, as in bug 380.

## Cause
One moment without a quorum, such as an election, closes the cell for good.

## Fix
None yet. A write that is at its device should still be waited for.

## Test
None yet.

## Cost
None.

## Attempts
None has been made. The cause is from the finder's reading of the code.
