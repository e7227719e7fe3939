# 265: on a line without ids, an old leader's late request can shift the answers

## Found by
The seeded simulator, once it had controllers without ids. A model traced it. It has not been shown on real processes.

## How it showed
After a change of leader, a poll got the answer to another poll of the same size. That took about one of 10,000 seeds.

## Cause
A new leader waits `timeout_ms` for replies that its predecessor is owed. But a request can lie in a stalled path for up to `transit_max_ms`, which may be longer.
And a leader that is cut from its peers goes on asking for a moment, so a gateway that hangs up then can give each leader the other's reply.

## Fix
The two leaders no longer overlap. A leader asks a device without ids only while it holds a peer's lease, and its successor sends nothing for the length of a lease.
The old leader's last request can then be on its way for `transit_max_ms` more, so no silence of the takeover ends before that. The probes that follow are queued behind it.
A paused leader could still send a poll, or its TCP repeat one, at any later time. The fence now stops a read without an id one timeout after it was chosen.

A request that lies in the network for longer than `transit_max_ms` is [bug 31](031-order-without-a-source-address.md), and `RightReplies` excuses only that. It no longer excuses a hang-up or a pause.

## Test
The simulator's `old_leaders_poll_that_comes_out_of_a_stall_answers_no_poll_of_the_new_one` and `gateway_that_hangs_up_during_a_takeover_gives_neither_leader_the_others_reply`
both showed a wrong answer without the fix, and pass with it. `paused_leaders_poll_without_ids_is_not_repeated_once_its_successor_serves` fails without the fence on reads. 30,000 seeds without ids then had no wrong answer.
A second model read the checkers' new allowances. That of `RightReplies` is just the cost below. `Progress` gave it to every run without ids, and now gives it only if the leader changes after the last fault.
Neither bounds the cost closely, so `a_takeover_shuts_a_line_without_ids_for_no_longer_than_the_manual_says` does. The older test that now sets `transit_max` keeps the wait and the limits that it had.

## Cost
A change of leader costs such a line 35 ms more by default. If `transit_max_ms` is longer than `timeout_ms`, it also costs the difference, even with a source address and at a planned handover.
The checkers `RightReplies` and `Progress` allow for that difference. A leader that has heard from neither peer for 35 ms makes the line's requests wait.
A read on such a line may take one more system call, to move the fence.

## Attempts
Taking the lease from the plant's deadline caused [bug 353](353-distant-nodes-shut-line.md).
One hang-up did not show the bug in a script, since the simulator's probe has another function than its polls. The test has two.
Waiting for `transit_max_ms` and then a timeout would double the cost by default. It isn't needed, since the probes after a silence already allow for one reply that is still to come.
