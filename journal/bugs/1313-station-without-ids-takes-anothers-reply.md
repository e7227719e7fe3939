# 1313: a station without ids takes another request's reply

Fixed in 0.7.0, as the last section says. The others describe 0.6.0.

## Found by
The simulator, as bugs 403 and 621.

## How it showed
A station sends on a timer under one id. Its first write is dropped in silence, and it takes the next one's confirmation for that. In 20,000 seeds of `--repeats`, the checker excused 25 replies for an id that was reused in a cut, and 22 for a timer.

## Cause
To the gate, that station looks like one that has timed out and goes on.

## Fix
Partly fixed. A different write that comes within 300 ms of a request without a reply is sooner than any timeout that the manual allows, so it closes the connection. The simulator's random stations gain little by it: 20,000 seeds needed the timer's excuse 69 times, against 77.
A slower timer is still open. So is a new command with the id and bytes of an open one, which passes for its retry and gets its answer. The two old seeds with wrong replies are still untraced.

## Test
`station_on_a_timer_under_one_id_takes_no_confirmation_for_a_dropped_write` passes. `nor_does_it_if_its_period_could_be_a_timeout` is an expected failure, and so is the case `controller_cut_shifts_answers`.

## Cost
A station under one id with a timeout below 300 ms loses its connection if it goes on to another write.

## Attempts
A reviewing model closed the connection after each silent write. That held back 12% more new commands, and broke two cases' stations.

## In 0.7.0
A request without an id of its own that gets no reply spends its id, and so does an open write that may have been given up. The next frame under it closes the connection. [The design](../receipts-and-spent-ids.md) has the costs.

The tests are `nor_does_it_if_its_period_could_be_a_timeout`, `new_command_with_the_id_and_bytes_of_an_open_one_does_not_get_its_answer` and `a_request_that_the_gate_loses_sees_a_timeout_and_spends_an_id_that_is_not_its_own`.
