# 399: a dead unit puts a gateway's other units in doubt

## Found by
A model that had written none of the product, on real processes. The fix of [bug 19](019-late-reply-shifts-answers.md) had caused it.

## How it showed
A gateway with `match_replies = "order"` had three sensors that answer only the read of their one register. Another unit died and was still polled.
The ordinary unit's writes then got answers in about half of the next 90 seconds. After the fix of [bug 397](397-slow-unit-taken-for-deaf.md), the sensors' polls got them in only 9.

## Cause
Over Modbus TCP, a lost request's reply may bear any unit's id, so the unit that was last heard got a probe in another size.
A sensor ignores that, and so has a debt of its own, which only many silences end.

## Fix
That probe goes to the unit that was last heard if it has answered one of another size, and otherwise to the last that has. The rule of prompt replies from [bug 354](354-write-only-unit-shuts-line.md) shortens what is left.

**What is open** is a gateway on which no unit has yet answered such a probe under this leader. A sensor that was the last to be heard then still gets it.

## Test
`it_costs_the_sensor_nothing_if_another_unit_is_known_to_answer_the_probes`, in `device-io/tests/line/model/late_replies.rs`, fails without the fix and passes with it.
The finder's script passes. Writes got answers in 78 of its 90 seconds and polls in 82, where they had in 46 and 8.
`nor_does_a_poll_of_a_dead_unit_beside_it` shows what is open, and is marked as expected to fail.

## Cost
None.

## Attempts
We didn't trust a gateway whose replies have always borne the right unit's id to go on so. One that copies that id from its newest request looks the same until a reply is late, and would then give it to the wrong unit.

The first fix went through every unit that had answered such a probe. If many had died together, it shut the line for two timeouts for each. `units_that_die_together_are_not_all_probed_before_a_live_one_is_served` fails with that version.
