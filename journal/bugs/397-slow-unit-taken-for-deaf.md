# 397: a slow unit without ids was taken for deaf

## Found by
A model that had written none of the product, on real processes. The fix of [bug 354](354-write-only-unit-shuts-line.md) had brought it back.

## How it showed
An ordinary unit took over two timeouts for each of eight requests. When it recovered, up to eight polls got other registers' values. The leader had not changed.

## Cause
Two probes that were only late counted as lost, so the unit was taken to ignore them all. Three silences then ended its debt while it still owed many replies.

## Fix
That rule now needs a unit that only a takeover has put in doubt, that has since confirmed each write in time, and that has sent nothing else. One late reply or one lost request of a station rules it out.
So it never applies to polls, or without a change of leader.

## Test
`a_unit_that_is_slow_for_many_requests_is_not_taken_for_deaf`, in `device-io/tests/line/model/slow_units.rs`, fails without the fix and passes with it. The finder's script passes.

## Cost
A polled unit that ignores the probes was back to the long outage of bug 354, and [bug 399](399-dead-unit-puts-others-in-doubt.md) was worse too. We hold a wrong answer to be the worse fault. Both have since been eased in other ways.

## Attempts
We ran each rule on random runs of slow and missed requests in the line's model, and counted the runs with a wrong answer.

| the rule spares | runs | with it | with no such rule |
| --- | --- | --- | --- |
| a unit that has sent a late reply, or one of another shape | 6,000 with polls | 7 | 0 |
| also any unit that a takeover hasn't put in doubt, or that has lost a station's request | 20,000 with polls and a takeover | 27 | 2 |
| also any unit that answers polls, as now | 20,000 with writes and a takeover | 0 | 0 |

The first failed because a late probe's reply can come after the third silence. The last row is no proof, and such a unit has the weaker guard of one whose replies all look alike.
