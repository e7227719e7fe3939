# 470: the loss of another node lets the retry of a discarded answer run

## Found by
A model that was asked to break the latest fixes, on real nodes. The fix of bug 459 had caused it.

## How it showed
A station's cut caught a write's answer, and another node was stopped meanwhile. The retry ran again, in 9 of 9 tries.

## Cause
That fix took the loss of any peer for a sign that the peers had lost this node, and listed nothing.

## Fix
Only a node that has been without a quorum leaves the listing to its peers.

## Test
The case `cut_and_lost_peer_run_retry` shows the fault without the fix, and passes with it. So does the finder's script.

Another model showed that this missed a write that takes over 100 ms across a change of leader. Such an answer is offered, and an offer didn't carry its request's arrival, so the node took itself for one that was cut off.
It carries that now. The case `cut_under_stop_runs_slow_retry` fails without that and passes with it.

## Cost
An answer that another fault had already held up is still not listed at such a reset.

## Attempts
The first one worked.
