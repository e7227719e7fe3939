# 469: a write no longer passes its station's poll, though it would be in time

## Found by
A model that was asked to break the latest fixes, on real nodes. The fix of bug 458 had caused it.

## How it showed
With a deadline of 500 ms, a fixed-id station's write waited behind its own queued poll until its cutoff, and was dropped. It had passed that poll after 270 ms before.

## Cause
That fix allowed 50 ms for the commit and the answer's way back, and so took this wait for futile.

## Fix
It allows 15 ms, which is little more than the leader's own margin.

## Test
The simulator's `write_passes_its_station_s_slow_poll_while_that_leaves_time_for_its_answer` fails without the fix and passes with it. So does the finder's script.

## Cost
Under that deadline, such a write is dropped if its commit takes over 20 ms.

## Attempts
The first one worked.
