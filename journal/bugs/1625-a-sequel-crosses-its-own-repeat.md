# 1625: a later answer that crosses a repeat of its own read leaves the next one unwatched

## Found by
A model that wrote a random test of exception 5, in the line's model. It wasn't staged on real processes.

## How it showed
On a line without ids, a poll got the values of a slow read.

## Cause
The first try's later answer passes for the answer to the repeat, which ends the wait. The repeat's own exception 5 then comes during a probe, and is put down to that. So nothing expects the second later answer.

## Fix
None yet.

## Test
`nor_do_they_if_one_crosses_a_repeat_of_its_own_read` is expected to fail. Without such repeats, `sequels_at_random_times_give_nobody_another_s_values` passes 2,000 seeds.

## Cost
None.

## Attempts
None. An exception 5 that goes to nobody should make every owed request of its function wait for a later answer.

## In 0.7.0
Fixed with [bug 1309](1309-answers-without-ids-go-astray.md): no repeat is sent while its first try's answer may come. `sequels_at_random_times_give_nobody_another_s_values` now has such repeats and changes of leader, and passes 20,000 seeds.
