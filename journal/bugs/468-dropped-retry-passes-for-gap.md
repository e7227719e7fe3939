# 468: a dropped retry costs the next write its answer

## Found by
A model that was asked to break the latest fixes, on real nodes. The fix of bug 463 had caused it.

## How it showed
With no fault, a station retried a slow write. The retry was dropped, and the first try's answer confirmed it. The station's next write ran, had its answer kept back, and ran again.

## Cause
The dropped retry passed for a gap in a pipeline.

## Fix
One of several tries of a request leaves no gap.

## Test
`a_dropped_retry_leaves_no_gap_that_the_next_write_would_fill` fails without the fix and passes with it. So does the finder's script.

## Cost
None.

## Attempts
The first one worked.
