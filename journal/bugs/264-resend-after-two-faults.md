# 264: a resend can run again when a second node fails around the first one's loss

## Found by
The seeded simulator's narrower `ResendsRunOnce`. A model traced it. It has not been shown on real processes.

## How it showed
A node was lost under a write that ran, and the resend was carried out again or got exception 10. In each run that was traced, another node had restarted or been cut off at about that time.

## Cause
Only a node's peers know which of its writes it had replied to, and only in memory until they see it lost. If the one peer that knows is cut off, the other two form a quorum without that knowledge.
About one fresh seed in 50,000 fails though that peer is there. In each of the three that were looked at, the third node had just restarted or come out of a stall. Their exact causes are not traced.

About one seed in 150,000 also has a frame answered from the log though its connection had carried a new request. In both that were looked at, the station had sent the frame
of a lost write again on a busy connection. Why the node still expected that try is not traced.

## Fix
None. `ResendsRunOnce` excuses only the case in which no peer is both informed and in touch.

## Test
`resend_runs_once_though_the_only_witness_of_the_loss_is_cut_off` in the simulator's `lapses.rs` is marked as expected to fail.

## Cost
None.

## Attempts
None was made. A restarted node could list all of its earlier process's latest writes as possibly unanswered, which would cost clients that reuse their ids a minute of silence after each crash.
