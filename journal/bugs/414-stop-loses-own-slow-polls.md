# 414: a planned stop loses the slow polls of the leader's own stations

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
With a source address, such a poll got no answer, and the stop waited a whole timeout for it.

## Cause
A local poll isn't marked as outlasting the route, so the lead and the address move under it.

## Fix
None yet. It should put off the handover as a relayed one does.

## Test
None yet.

## Cost
None.

## Attempts
None has been made. The cause is from the finder's reading of the code.
