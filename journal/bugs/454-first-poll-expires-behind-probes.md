# 454: a slow unit's first poll expires behind its probes

## Found by
A model that had written none of the product, on real processes. The fixes of [bug 19](019-late-reply-shifts-answers.md) and [bug 398](398-slow-backlog-passes-for-probes.md) had caused it.

## How it showed
Ten seconds after a planned stop, the first poll of each of five RTU units got no answer, and the second did. Each unit took 250 ms, and 150 ms did the same. Release 0.3.0 answers all.

## Cause
The two probes and their pauses take about six of the unit's answers' times, and a poll waits its turn for only `timeout_ms`.

## Fix
It is open. The probes also count as the gate's delay, so a station without ids loses that answer if the unit takes 50 ms or more.

## Test
The simulator's `a_slow_unit_s_first_poll_is_answered_long_after_a_takeover` shows it, and is marked as expected to fail.

## Cost
None.

## Attempts
We left out the first pause, which also shortens the second. `one_long_stall_across_a_takeover_shifts_no_poll_s_answer` then failed.
We also ran 40,000 seeds of the line's model in which a stall ends just under the first probe, and the unit's pace varies by up to four times. That gave wrong answers in 3,382, against 1,951 with both pauses.
Those 1,951 were not traced. The manual lists a unit that falters in its backlog as a way to get another's reply.

The first test sent its poll as a connection's first request, and so failed for that reason too. The one that replaced it opens the connection before the takeover.

We gave a unit's waiting polls another `timeout_ms` once it had answered its first probe. The finder's script then got four of its five first polls answered.
Another model showed two wrong answers from that, to stations with a fixed id. One got the answer after its timeout and stayed one behind. The other's pipeline lost only its middle answer, so the third passed for the second. We undid it.
That model saw the first of those without the attempt too, for a unit of about 150 ms under a deadline of 2 s, which is the limit for a connection's first request.
