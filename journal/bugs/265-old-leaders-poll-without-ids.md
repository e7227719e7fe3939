# 265: on a line without ids, an old leader's late request can shift the answers

## Found by
The seeded simulator, once it had controllers without ids. A model traced it. It has not been shown on real processes.

## How it showed
After a change of leader, a poll got the answer to another poll of the same size. That took about one of 10,000 seeds.

## Cause
A new leader waits `timeout_ms` for replies that its predecessor is owed. But a request can lie in a stalled path for up to `transit_max_ms`, which may be longer.
And a leader that is cut from its peers goes on asking for a moment, so a gateway that hangs up then can give each leader the other's reply.

## Fix
None. `RightReplies` excuses a poll's answer for a second after such a fault. A hang-up counts only if a leader that was cut from both its peers was replaced in the 100 ms before it, or during it.
[The manual](../../docs/devices.md#replies-without-ids) lists both cases. In one seed of about 100,000, the exception to an old write that came out of a stall was logged as a newer write's answer, which is not excused.

## Test
`old_leaders_poll_that_comes_out_of_a_stall_answers_no_poll_of_the_new_one` in the simulator's `failover.rs` is marked as expected to fail.

## Cost
None.

## Attempts
None was made. The first case would end if a new leader served such a line only after `transit_max_ms` and a timeout, which by default doubles what a change of leader costs it.
