# Late answers to stations without ids

This rule was replaced in 0.7.0. A reply now leaves [within four fifths of its station's timeout](../docs/internals/repeats.md#no-late-reply-leaves-without-an-id), whoever took the time.

## Problem
A station that speaks RTU or repeats its id takes any reply for that of its newest request. If an answer comes after its timeout and before its next request, it stays one behind.
Nothing on the wire shows that timeout, but it was chosen for the device. So the gate must not add much to the device's time, or must keep the answer back.

## The rule
A reply is kept back if its age, less the time for which its controller was at work, is 300 ms or more. That holds for answers, refusals and the answers to resends, and `cell/src/request/late.rs` judges them all.

A station is spared only once it has changed its id, and while it uses none of its last 16 again, other than for a retry. A connection's first request shows nothing, so it comes under the rule. If its id isn't 0 it is most likely a counting client's, and has the deadline if that is longer.

The leader has a *work clock* for each controller, in `cell/src/gate/egress/work.rs`. It runs while the line is in working order, which the line reports, and stands still while the process is paused.
A reply says how far that clock ran since its poll was queued, or since its write was committed and free of holds. The station's node takes that from the request's age, and from the ages of those that waited behind it on its connection.
A request that ends unanswered shows no work, so its time in flight is taken back from those that are queued behind it.
So is a request's time from the start of a silence of all peers that lasts 200 ms, since the leader's own cable may have been cut. That holds only if its answer comes when the device's TCP would have repeated a lost one.

A line is in working order while it has a station's request in flight on a path that isn't stalled. It also is while it is up, and not getting over a lost reply, an unanswered write or a takeover.

The leader applies the same sum before it sends a write, and drops one whose answer would be kept back. See [bug 412](bugs/412-probes-cost-write-its-answer.md).

## Options
- **Naming each place where a request can wait.** That was the first rule. It took four fixes, bugs 304, 309, 318 and 320, and each missed a place or hit a sound device.
  The new rule names what is excused, so a wait that nobody thought of counts against the answer.
- **Excusing only a request's own time in flight.** That would shut out a station that shares a slow device with others, or whose device needs `settle_ms`.
- **Dropping the poll in the leader's queue.** It spared the device a read, but saw only one of the waits.

## Cost
One to three bytes in each reply between nodes. A node that is overloaded by 300 ms keeps such answers back too.
An answer that is learnt from the chain, because its leader was lost, has no time excused.
