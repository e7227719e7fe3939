# Retries that ran twice by design

## Found by
A model that read the records of earlier checks.

## How it showed
Of 1,657 retries after faults, 44 ran twice. In 20 the station's own node was never lost, in 7 the original was in doubt, and in 6 it had its connection's first id. A retry also ran after a poll, and past 4,096 unreported writes.

## Cause
Only a lost node's answered writes could be resent.

## Fix
A node lists its own writes that a lost leader has left unanswered for over a deadline, and screens the next frame on their connections. The repeat of a write in doubt gets silence. The list holds twice what a node can have under way.

The list now also has the writes under a connection's opening id. And the leader compares every write with it, wherever that stood in its connection. A repeat that screening has let pass is dropped as `duplicate`, in silence, for 10 s after the loss, and is never confirmed.
[The design](../resends.md) shows why nothing better is possible.

A follower tells its peers of an answer under an opening id just after it has sent that, so a command that was answered can be repeated at once.

Three ways are left for such a retry to run twice. In each, the gate sees the same bytes at the same times as it would for a new command, so it can only run both or drop both.

| the retry | the new command that looks the same | why it isn't dropped |
| --- | --- | --- |
| comes after those 10 s | The answer left just before the loss, and the station wants the command again. | Nothing ever ends the doubt if the node stays down. Any limit leaves a later retry, and without one the station could never give that command again. |
| follows other bytes under the same id | A station writes on, off and on, or toggles a heartbeat. | It could be, for the same 10 s. But every fault would then stop such a heartbeat, and ordinary clients retry before they go on. |
| races its original to the leader | Two programs on one host send the same first frame through two nodes. | The leader knows of no loss yet, so a healthy cell would drop commands. |

So the first has no fix. The other two are choices between this rare wrong result and a common loss of service, and no change was tried for them.

[The judge of repeats](../repeats-from-the-chain.md) ended the second and third ways: other bytes under the id no longer free a frame, and the log's order decides a race. But frames under a fixed id that come within 100 ms on two calm connections both run, since two programs send those too. The late retry stays, as an assumption.

## Test
`retry_of_a_write_that_its_leader_left_in_doubt_is_not_carried_out`, and the first five tests of the simulator's `retries.rs`. Four of those were seen to fail before the fix, and the fifth guards its limits.
`retry_of_first_id_runs_twice` and `retry_after_poll_runs_twice` in `tools/faults/cases` were seen to fail before the fix and to pass after it. `retry_after_other_command_runs_twice` failed before that judge.
`write_under_a_fixed_id_that_is_held_up_until_its_retry_runs_once` shows the two frames within 100 ms, and is marked as expected to fail. Two programs on one host send the same bytes at the same times, so we found no rule for it. `run_once` holds the second back.

## Cost
A write that a dead leader had only queued is in doubt too. Its retry with the same id gets silence until that node is back, or for a minute.
A station that reuses its ids can't repeat a command that was under way at a loss for 10 s, unless it sends another command under that id. A follower's write under an opening id also costs a packet to each peer. The silence can trip a watchdog that is fed one unchanging frame.

## Attempts
This was first left open, because silence stops such a client's repeats. But silence costs only time, and a second dose is a wrong result.
The first version waited for the usual report, which is up to 5 ms late. A command that was answered just before a crash then got silence for a minute.
That is still so if the leader was the station's node. Having it tell its peers at once too shifted its heartbeats, and a leader that was cut off for 60 ms then took longer to end its successor's hold in 10 of 300 seeds.
The silence first lasted the whole minute, which stopped a client that connects for each write, as mbpoll does, for too long.
Giving the first answer would confirm a new command that never ran. Ending the silence after a few tries would run the retry of any station that tries until it is answered.
