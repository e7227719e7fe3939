# 2321: a new leader overlooked exception 5 after an unanswered write

## Found by
A model that had written none of the product, by reading and then on real processes.

## How it showed
A unit missed a write, and the lead moved. The next write got exception 5, but nothing was refused, and its later answer confirmed a write that the unit rejected.

## Cause
After an inherited write, a unit's first reply to a write waits for one more probe. That path passed the reply on without noting an exception 5.

## Fix
Exception 5 confirms nothing, so it takes the usual path.

## Test
`successor_overlooks_exception_5` failed before the fix.
