# Retries that ran twice by design

## Found by
A model that read the records of earlier checks.

## How it showed
Of 1,657 retries after faults, 44 ran twice. In 20 the station's own node was never lost, in 7 the original was in doubt, and in 6 it had its connection's first id. A retry also ran after a poll, and past 4,096 unreported writes.

## Cause
Only a lost node's answered writes could be resent.

## Fix
A node lists its own writes that a lost leader has left unanswered for over a deadline, and screens the next frame on their connections. The repeat of a write in doubt gets silence. The list holds twice what a node can have under way.

The list now also has the writes under a connection's opening id. And the leader compares every write with it, wherever that stood in its connection. A repeat that screening has let pass is dropped as `duplicate`, in silence, and is never confirmed.
[The design](../resends.md) shows why nothing better is possible.

One race is left. A retry under an opening id can reach the leader within milliseconds of its original, before the leader knows of the loss. On a healthy cell those two frames are two commands, which must both run.

## Test
`retry_of_a_write_that_its_leader_left_in_doubt_is_not_carried_out`, and the first five tests of the simulator's `retries.rs`. Four of those were seen to fail before the fix, and the fifth guards its limits.
`retry_of_first_id_runs_twice` and `retry_after_poll_runs_twice` in `tools/faults/cases` were seen to fail before the fix and to pass after it. The race has no test.

## Cost
A write that a dead leader had only queued is in doubt too. Its retry with the same id gets silence until that node is back, or for a minute.
A station that reuses its ids can't repeat a command that was under way at a loss for up to a minute, unless it sends another command under that id. That can trip a watchdog that is fed one unchanging frame.

## Attempts
This was first left open, because silence stops such a client's repeats. But silence costs only time, and a second dose is a wrong result.
Giving the first answer would confirm a new command that never ran. Ending the silence after a few tries would run the retry of any station that tries until it is answered.
