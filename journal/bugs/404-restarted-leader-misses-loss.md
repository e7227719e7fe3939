# 404: A leader that has just restarted misses a peer's loss

## Found by
The seeded simulator, in seed 700251596. A model traced it. It has not been shown on real processes.

## How it showed
One node lost power under a write as the leader was killed. The leader was back in 4 ms and led again. The station's resend got exception 10, though the write had run.

## Cause
The new process had never heard the lost node, so it knew none of its writes. The third node had yet to notice the silence, and so had told it of none.

## Fix
While a node has not heard a peer, a write that may be a resend waits until the other peer has had time to notice a loss from before that node's start.

## Test
`resend_through_a_leader_that_never_heard_the_lost_node_is_carried_out_once` in the simulator's `resends.rs`. Without the fix, the resend is refused.

## Cost
In a node's first few tens of milliseconds, a connection's first write may wait for the rest of them.

## Attempts
None failed. The wait is this node's own estimate, so it is too short if the third node is far more patient.
