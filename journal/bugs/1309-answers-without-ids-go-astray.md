# 1309: without ids, answers went to the wrong requests after exception 5 or lost noise

## Found by
A model that had written none of the product, on real processes.

## How it showed
A slow command's later confirmation confirmed another station's rejected write, and up to 20 of 20 reads got other registers. After one lost heartbeat of a gateway, 68 of 100 polls did.

## Cause
The line took a request for finished at exception 5, and when it gave up missing bytes that were as long as the answer.

## Fix
Both requests [stay owed](../owed-until-the-last-reply.md).

No time ends that any more. A like poll is sent in another size, and a reply that could be the later answer confirms no write.

**Still open:** a read's later answer that spans a change of leader can go to a like poll.

## Test
`a_slow_command_s_confirmation_never_confirms_the_next_write`, `a_slow_read_s_values_go_to_no_other_read` and `without_ids_lost_noise_as_long_as_an_answer_shifts_no_answer` fail on 0.5.0's code, and pass. So do the cases `successor_misplaces_slow_answer` and `second_slow_read_goes_to_next_request`.
`a_confirmation_that_takes_over_30_s_confirms_no_other_write` and `like_reads_are_served_while_a_slow_one_is_owed_and_never_get_its_values` fail with the first fix alone, and pass. The tests of a missed write and of a live value were expected failures until polls were widened. `nor_one_that_an_earlier_leader_was_owed` still is one.

## Cost
A read that gets exception 5 and no more makes its unit's polls of that size read addresses that no station asked for. If the unit refuses those, such polls get no answer for as long as the read is owed. A reply that could be either request's goes to nobody, and costs the line a timeout. A lost answer costs one probe.

## Attempts
The design lists them. A second model found three faults in the first version.

Another found four in the asking twice. Each has a test in `sequels.rs`.

- The poll's own reply, if it came before the repeat had left, went to the slow read as its sequel. Nobody now gets a reply that comes while one is unchecked.
- The reply that was left over answered the slow read's next try. A probe now goes first.
- Repeats went ahead of writes, and 19 of 100 expired. A waiting write now ends them, and none did.
- We had capped the equal replies at three, guessing that no more sequels come together. Three did, and 77 polls got each other's values. Every due sequel now counts.

Asking twice still guessed whenever a value changed or a write waited, so it was replaced by the wider read.
