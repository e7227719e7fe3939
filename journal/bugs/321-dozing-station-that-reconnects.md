# 321: A dozing wireless station that connects for each job loses most of its writes

## Found by
A model that had written none of the product, as it tried the last fixes at the gate.

## How it showed
With no fault, 13 of 20 writes were dropped at a wake period of 307 ms, and 2 of 20 at 205 ms. The fix of bug 90 had caused this, and that of bug 276
had missed it.

## Cause
One answered probe puts a machine under watch. The three lapses that end the watch are forgotten as soon as it has no connection.

## Fix
The node counts the answers that end a silence. If every probe is answered, the link kept them and lost nothing. Silence from that machine then means nothing until it has been steady, and a doubt ends as soon as no byte is missing.
The node also remembers a machine's lapses after its last connection.

## Test
`dozing_station_loses_writes` in `tools/faults/cases` was seen to fail before the fix and to pass after it. We also tried wake periods of 205, 307 and 600 ms, with three lengths of the waking time and three kinds of station.
The old code lost 39 of those 432 writes, and the new code none. `stalled_link_runs_abandoned` shows that a link which keeps a command doesn't profit from the rule.

Since [a write proves its age](../a-write-proves-its-age.md), that case failed in half of its runs, on its equal frames. A write that comes just after a wake goes by the proof from the wake before, and its answer waits for the next. That is 614 ms, so it earned no receipt, and the next equal frames were held back for 10 s.
`status` names the timeout to state. The case now writes new values, and `dozing_station_cannot_repeat` has the equal frames, with a second stated.

## Cost
After a stall that loses nothing, the watch is off for six rounds, or 450 ms. A loop remembers up to 4,096 machines.

## Attempts
The first two versions of the case passed on the old code. The handshake's wait for a beacon had counted as the round trip, until a poll showed a shorter one.
Ending the doubt at once caused [bug 350](350-acknowledgement-releases-abandoned.md).
