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

## Test
`original_in_a_paused_node_does_not_follow_its_resend_within_its_controllers_deadline` in the simulator's `retries.rs` was seen to fail before the fix and to pass after it.
`original_outlives_its_resends_leader` in `tools/faults/cases` shows what is left, and is expected to fail.

## Cost
The leader keeps one small entry for each connection's first write for that longer time.

## Attempts
Only the leader that logged the resend remembers it. If the lead also changes before the original turns up, within that one deadline, both can still run. Searching the log for each such write would be quadratic in a backlog.
