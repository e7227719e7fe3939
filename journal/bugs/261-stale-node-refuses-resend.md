# 261: a node that had fallen behind gave exception 10 to a command that had run

## Found by
The seeded simulator, once `ResendsRunOnce` no longer excused every pause and cut. A model traced it.

## How it showed
A node was lost under a write that the controller carried out. The resend went to a node that had missed the write, and was refused as never forwarded.
That node had either lost its leader some time before, or had just woken from a pause.

## Cause
A node without a leader trusted its log if it had ever had a leader, and had seen a peer's process end. But the other two may have gone on without it before that end.
And a node that wakes still believes in the leader that it had, until it has had time to notice that nobody answers. A leader even
went on believing in itself after that.

## Fix
A node trusts its log only if it had a leader right up to the peer's end, and a leader only while it hears a peer. After a pause, a possible resend whose time has run out waits until the node can have
noticed a loss, and one that is dropped sooner gets silence.

## Test
`node_that_lost_its_leader_before_a_peer_ended_refuses_no_resend` and `node_that_has_just_woken_refuses_no_resend` in the simulator's `lapses.rs`. Both failed before the fix, and pass with it.

## Cost
In those two states, a write that opens a connection may get silence in place of exception 10. After a pause, the requests behind such a write wait for up to half a deadline.

## Attempts
Silence for every opening write that had waited out a pause broke a test that rightly expects the exception from a node whose leader is still there.
