# 222: a paused node's original runs after its resend

## Found by
A model that tested commit 373e9f8 on real processes, and had written none of it.

## How it showed
A controller had a deadline of its own, of a second. A follower was paused with a write, and the station resent it through another node and then sent a newer one. The follower woke, and the original undid the newer write.

## Cause
The leader remembered a possible resend for the plant's deadline, while the original lived for its controller's.
The test found a second cause. The leader noted the resend's index before appending it, and a layout record could take that index.

## Fix
The leader goes by the controller's deadline, and notes the index afterwards. An original under an opening id is dropped too, if it is older than the plant's deadline.

Only the leader that logged the resend has that note. So a write that is older than the plant's deadline now says how many records were committed when it came. If earlier leaders have logged more, the leader searches those for a twin from another node.
It drops the write as `duplicate` if there is one, or if some of those records are no longer in its memory.

## Test
`original_in_a_paused_node_does_not_follow_its_resend_within_its_controllers_deadline` and `original_in_a_paused_node_does_not_follow_its_resend_under_another_leader` in the simulator's `retries.rs`. Both were seen to fail before their fix.
`original_outlives_its_resends_leader` in `tools/faults/cases` shows it on real processes.

## Cost
The leader keeps one small entry for each connection's first write for that longer time. A write that waits through a change of leader while the log is sealed past it is dropped, even if it had no resend.

## Attempts
This was first left open, because searching the log for each such write would be quadratic in a backlog. The leader now reads each record once, into an index.
Going by the records' times would need the nodes' clocks to agree.
