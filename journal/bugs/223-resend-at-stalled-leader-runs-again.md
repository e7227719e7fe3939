# 223: a resend that waited at a stalled leader runs again

## Found by
A model that tested commit 373e9f8 on real processes, and had written none of it.

## How it showed
A leader stalled for 0.8 s just as a follower that had relayed a write fell silent. The resend waited in the leader's socket. On waking, the leader forwarded both.

## Cause
A frame that repeats a peer's unreported write waits until the node can have noticed that peer's loss. That wait counted from the frame's arrival, and so was used up by the node's own pause.

## Fix
It counts from the node's waking, if that is later.

## Test
`resend_that_waited_at_a_paused_leader_gives_it_time_to_notice_the_loss` in the simulator's `retries.rs` was seen to fail before the fix and to pass after it.

## Cost
After a pause, such a frame waits for up to a deadline of the plant.

## Attempts
None failed.
