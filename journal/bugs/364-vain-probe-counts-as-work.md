# 364: an unanswered probe counted as the device's time

## Found by
A model that had written none of the product, on real processes.

## How it showed
A device ignored the probe that followed a planned stop. A station with one id got its poll's answer 800 ms late, and took it for that of its next poll.

## Cause
A sound line's probes count as the device's time, since a slow device is slow with those too. One that timed out counted in the same way.

## Fix
When a probe ends without an answer, its wait is taken out of the device's share for each request behind it.

## Test
The simulator's `a_station_with_one_id_gets_no_answer_that_an_unanswered_probe_has_held_up` fails without the fix and passes with it. The finder's script passes.

## Cost
Such a station gets silence for a request that has waited 300 ms behind that probe.

## Attempts
None failed.
