# 2900: a write that a stalled former holder didn't pass on can run after its deadline

## Found by
A model, in [a check of the promises](../check-of-speed-and-failover.md#a-late-write-in-a-planned-move).

## How it showed
Just after its floating address had moved by plan, a write reached its controller 94 ms after it was sent, with no mark. A script then gave 71 to 80 ms in two trials of three, also on the code before the timetable and kept connections.

## Cause
We infer that the write reached the former holder, which stalled before it had passed it on. The station's TCP repeated it to the new holder, which counted the deadline from that copy.
The write is still proved younger than four fifths of its station's timeout.

## Status
**Open, and with no test,** since nobody has staged it reliably. The new holder could date such a repeat as the heir of a kept connection does.
