# 399: a dead unit puts a gateway's other units in doubt

## Found by
A model that had written none of the product, on real processes. The fix of [bug 19](019-late-reply-shifts-answers.md) had caused it.

## How it showed
A gateway with `match_replies = "order"` had three sensors that answer only the read of their one register. Another unit died and was still polled.
The ordinary unit's writes then got answers in about half of the next 90 seconds. Since the fix of [bug 397](397-slow-unit-taken-for-deaf.md), the sensors' polls get them in only 9.

## Cause
This is from reading the code. Over Modbus TCP, a lost request's reply may bear any unit's id, so the unit that was last heard gets a probe in another size.
A sensor ignores that, and so has a debt of its own, which only many silences end.

## Fix
It is open.

## Test
`nor_does_a_poll_of_a_dead_unit_beside_it`, in `device-io/tests/line/model/late_replies.rs`, shows it and is marked as expected to fail.

## Cost
None.

## Attempts
We had no time for one. A gateway whose replies have always borne the right unit's id could be trusted to go on so, as an RTU line is.
