# 2900: a write that a stalled former holder didn't pass on can run after its deadline

## Found by
A model, in [a check of the promises](../check-of-speed-and-failover.md#a-late-write-in-a-planned-move).

## How it showed
Just after its floating address had moved by plan, a write reached its controller 94 ms after it was sent, with no mark. A script then gave 71 to 80 ms in two trials of three, also on the code before the timetable and kept connections.

## Cause
The write reached the former holder, which stalled before it had passed it on. The station discarded that kernel's acknowledgement, and repeated the write to the new holder, which counted the deadline from that copy.
The case below stages just that, and the write ran after 310 ms in three runs of three, under a deadline of 200 ms.

## Fix
All that the former holder hasn't passed on came after it parked the connection, or after the last bytes that it did pass on. The new holder dates by that moment whatever may be a repeat, and TCP has two ways to repeat:

| the repeat follows | the evidence | the doubt ends |
| --- | --- | --- |
| a later segment, which shows the gap | The new socket has had a segment out of order. | when a read empties the socket and no byte is missing |
| the station's timer | The station's first bytes here come 190 ms and a round trip after that moment, and no probe had been answered before. | as on an inherited connection, after a run of probes |

First bytes that show neither prove that the station sends here. So does the answer to a probe, which an idle connection gets within 50 ms of its move. A connection doesn't move on before one of those, since the next holder knows only of the last move.

Bytes that were passed on after their repeat had been read also used to lend their date to the next request. They no longer do.

## What else was weighed
- **The heir's rule as it is** dates a possible repeat by the connection's last proof, which may be 900 ms old. In a calm move, a station's next segment often overtakes the bytes that are passed on, and that would have cost its write.
- **Dating everything from the move until a probe is answered** is simpler, but loses the writes of distant and unprobed stations in every move.
- **The former holder could say that it has passed on all.** That is exact, but a holder that stalls says nothing, so the rule above would still be needed. It also takes a new message.

## What is left
A station in `unprobed_hosts` can't show that it has heard of the move, so its timer's repeat is still dated by its copy. Such a write is logged as `undated`.
A station with two segments unacknowledged repeats the second after two round trips. If the first was passed on and read within a round trip before that, the second shows no gap. It then seems younger by those two round trips.

## Test
`stalled_former_holder_runs_late_write` in tools/faults, and the tests of this number in the session's `moves.rs`. One there has the first write come at each millisecond after a calm move.
