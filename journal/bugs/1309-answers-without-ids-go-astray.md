# 1309: without ids, answers went to the wrong requests after exception 5 or lost noise

## Found by
A model that had written none of the product, on real processes.

## How it showed
A slow command's later confirmation confirmed another station's rejected write, and up to 20 of 20 reads got other registers. After one lost heartbeat of a gateway, 68 of 100 polls did.

## Cause
The line took a request for finished at exception 5, and when it gave up missing bytes that were as long as the answer.

## Fix
Both requests [stay owed](../owed-until-the-last-reply.md).

No time ends that any more. A like poll is asked until its replies agree, and a like write after 30 s is confirmed once a probe has shown that no other reply follows.

**Still open:** a read's later answer that spans a change of leader can go to a like poll. After 30 s, so can one that meets a poll whose values keep changing or that a write waits behind. A read that was once waited for in vain gets no such 30 s again. And a unit that serves requests while it is busy, but misses a like write just as it finishes, has that write confirmed.

## Test
`a_slow_command_s_confirmation_never_confirms_the_next_write`, `a_slow_read_s_values_go_to_no_other_read` and `without_ids_lost_noise_as_long_as_an_answer_shifts_no_answer` fail on 0.5.0's code, and pass. So do the cases `successor_misplaces_slow_answer` and `second_slow_read_goes_to_next_request`.
`a_confirmation_that_takes_over_30_s_confirms_no_other_write` and `like_reads_are_served_while_a_slow_one_is_owed_and_never_get_its_values` fail with the first fix alone, and pass. `nor_does_it_confirm_a_write_that_its_unit_misses_just_then` and three tests of a live value are expected to fail.

## Cost
A read that gets exception 5 and no more shuts out its unit's reads of that size for one timeout, or for 30 s if their values keep changing. They are then asked two or three times for as long as it is owed, and up to nine times in the first 30 s of a read that always gets that exception. A reply that could be either request's goes to nobody, and costs the line a timeout. A lost answer costs one probe.

## Attempts
The design lists them. A second model found three faults in the first version.

Another found four in the asking twice. Each has a test in `sequels.rs`.

- The poll's own reply, if it came before the repeat had left, went to the slow read as its sequel. Nobody now gets a reply that comes while one is unchecked.
- The reply that was left over answered the slow read's next try. A probe now goes first.
- Repeats went ahead of writes, and 19 of 100 expired. A waiting write now ends them, and none did.
- We had capped the equal replies at three, guessing that no more sequels come together. Three did, and 77 polls got each other's values. Every due sequel now counts.

Commit 4d6d1123 replaced the asking twice. It sent a like poll for a few more addresses, so that the reply's size showed whose it was. Every Rust test passed, with that of bug 1625.
A model then found eight regressions on real processes in half an hour, so it was undone:

- A widened poll's own later answer wasn't narrowed, so a read of two registers got three.
- A slow command that ended in exception 4 or 11 rejected another write, which had run.
- Exception 4 to a slow read's repeat ended its debt, and its later answer went to a like poll.
- One second of exception 5 ended cyclic polls for good if the device refused wider reads.
- So did one exception 5 with no later answer, if the polls couldn't be widened.
- After a change of leader, a slow command never got its later answer again.
- After one exception 5, 19% of writes were dropped if two reads gave exception 2.
- Each write that had once got exception 5 later silenced the line for a timeout.

## In 0.7.0
Fixed, by giving up the guess. `after_exception_5` says what follows the exception. Without it the function is refused until the answer comes, and the chain keeps that for later leaders. [A line that never guesses](../a-line-never-guesses.md) has the design.

`an_undeclared_function_is_refused_until_its_answer_comes_however_long_and_whoever_leads` replaces the expected failures, and `successor_misplaces_slow_answer` now also restarts every node.
