# Retries that ran twice by design

## Found by
A model that read the records of earlier checks.

## How it showed
Of 1,657 retries after faults, 44 ran twice. In 20 the station's own node was never lost, in 7 the original was in doubt, and in 6 it had its connection's first id. A retry also ran after a poll, and past 4,096 unreported writes.

## Cause
Only a lost node's answered writes could be resent.

## Fix
Partly fixed. A node now lists its own writes that a lost leader has left unanswered for over a deadline, and screens the next frame on their connections. The repeat of a write in doubt gets silence. The list holds twice what a node can have under way.

## Test
`retry_of_a_write_that_its_leader_left_in_doubt_is_not_carried_out`.
What is left is shown by `retry_of_first_id_runs_twice` and `retry_after_poll_runs_twice` in `tools/faults/cases`, as a known issue.

## Cost
A write that a dead leader had only queued is in doubt too. Its retry with the same id gets silence until that node is back, or for a minute.

## Attempts
A retry still runs again if its original had the connection's first id, or if it follows a poll on a new connection. A client that starts its ids afresh sends exactly those frames as new commands. An answer could confirm a command that never ran, and silence would stop such a client's every repeat for a minute after each crash.
