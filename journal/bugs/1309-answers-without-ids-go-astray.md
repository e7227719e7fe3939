# 1309: without ids, answers went to the wrong requests after exception 5 or lost noise

## Found by
A model that had written none of the product, on real processes.

## How it showed
A slow command's later confirmation confirmed another station's rejected write, and up to 20 of 20 reads got other registers. After one lost heartbeat of a gateway, 68 of 100 polls did.

## Cause
The line took a request for finished at exception 5, and when it gave up missing bytes that were as long as the answer.

## Fix
Both requests [stay owed](../owed-until-the-last-reply.md).

**Still open:** a later answer that takes over 30 s, or a read's that spans a change of leader, can go to a like request.

## Test
`a_slow_command_s_confirmation_never_confirms_the_next_write`, `a_slow_read_s_values_go_to_no_other_read` and `without_ids_lost_noise_as_long_as_an_answer_shifts_no_answer` fail on 0.5.0's code, and pass. So do the cases `successor_misplaces_slow_answer` and `second_slow_read_goes_to_next_request`. `a_confirmation_that_takes_over_30_s_confirms_no_other_write` is expected to fail.

## Cost
A read that gets exception 5 and no more shuts out its unit's reads of that size for 30 s, once under each leader. A reply that could be either request's goes to nobody, and costs the line a timeout. A lost answer costs one probe.

## Attempts
The design lists them. A second model found three faults in the first version.
