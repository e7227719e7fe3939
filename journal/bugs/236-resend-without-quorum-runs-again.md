# 236: with one node down, a leader's crash gives a resend exception 10 and then runs it

## Found by
A model that tested commit 373e9f8 on real processes, and had written none of it.

## How it showed
One node was stopped, and the leader was killed just as the device got a follower's write. The station's resends to that follower got exception 10, and the one that waited as the quorum returned was forwarded.

## Cause
A node listed its own writes that a lost leader had left unanswered only if it knew them to be committed. The leader had died before it said so.

## Fix
A node without a leader also lists those that are uncommitted in its log. If one turns out never to have been committed, it is [void](233-ghost-swallows-repeats.md).

## Test
`retry_at_the_last_node_is_not_refused_though_that_never_heard_of_the_commit` in the simulator's `retries.rs` was seen to fail before the fix and to pass after it.

## Cost
The repeat of such a write gets silence until the quorum is back, though the write may never have been sent.

## Attempts
None failed.
