# 386: A long deadline makes a pause count as the device's time

## Found by
A model that had written none of the product, as it tried the last fixes at the gate.

## How it showed
With `deadline_ms = 2000` for the plant, the leader was paused for 700 ms. A station without ids took the late answer for its next poll's, in 8 of 8 tries.

## Cause
The work clock stood still only in a pause that the peers would notice, which is 40% of the deadline.

## Fix
It also stands still in any pause of over 100 ms.

## Test
The simulator's `pause_counts_though_a_long_deadline_hides_it_from_the_peers` fails without the fix and passes with it. The finder's script passes.

## Cost
None. Under such a deadline, stalls of under 100 ms still count as the device's time.

## Attempts
A running engine may sleep for a beat of up to 50 ms, so a much lower limit would take idle time for a pause.
