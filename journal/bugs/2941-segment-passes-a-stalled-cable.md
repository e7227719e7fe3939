# 2941: a simulated segment passes a stalled cable

## Found by
The simulator's `--keep` seed 21708, which failed `NoStaleBacklog`.

## Cause
The fault was the model's. A second stall began during a first, and a kept connection's segments still arrived at the end of the first.
So the node heard a station in the middle of what the checker took for a cut of 315 ms, and rightly reset nothing. The write itself was on a connection that isn't kept.

## Fix
A segment waits again if its cable is still stalled, as every other packet does. No checker has changed.

## Test
`a_segment_waits_in_a_stalled_cable_until_the_last_stall_has_ended`.
