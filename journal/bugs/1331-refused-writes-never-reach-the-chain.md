# 1331: refused writes never reached the chain

## Found by
Several models that tested 0.5.0 on real processes.

## How it showed
A cut-off follower that was stopped lost 16 to 19 of 200 refused writes. A node without a quorum lost all that were still within their deadline. A move lost those that the old node had kept.

## Cause
Only a write that had expired, and that no leader might have, went to the disk.

## Fix
Without a quorum, a node keeps every write that the chain lacks. Its next process proposes them under their old ids. One whose end was unknown is logged as dropped if the chain is known to be whole, and otherwise as in doubt.

A node whose handover takes over 2 s keeps them too, whatever it believes of its quorum. After a move, the old node [hands them to the present ones](../records-without-a-quorum.md#after-a-move).

## Test
`writes_whose_end_a_node_without_a_quorum_never_learnt_outlive_its_process`. The simulator's `move_loses_no_refusal_that_the_old_node_has_kept` was an expected failure. The cases `move_loses_kept_refusals` and `stop_on_hung_disks_loses_refusals` show the fault without their fixes.

## Cost
One flag in the summary. A chain from before format 6 gets `in_doubt` for such writes. For a while, [bug 452](452-restored-disk-logs-refusal-twice.md) could also give a forwarded write a second record, which said `dropped`.
An old node that never runs again, or is taken out of the plant file first, takes its refusals with it, as a lost disk does. `qgate move` says so when that node has no quorum.

## Attempts
After the change, one simulated outage in 24 had 248 polls refused. The node was busy proposing its backlog before any commit had ended the outage, and polls were spared only from then. They now are from when it has a leader.

The first version kept each write once, while it was still in time, and dated its doubt from its logging. A testing model showed the harm on a chain from 0.5.0: all 30 refused writes turned `in_doubt`, and one old refusal stopped a heartbeat for 10 s.
A write that expires with no leader is now kept again as a refusal, and a doubt was dated by the write's own time. That dating caused [bug 1900](1900-a-clock-step-frees-a-resend.md), and is gone.
