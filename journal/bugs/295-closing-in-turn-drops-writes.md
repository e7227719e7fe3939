# 295: a station that closes its connections in turn loses writes with no fault

## Found by
A model that was asked to break the fix of bug 90, on real processes.

## How it showed
A server wrote on each of 60 connections in turn and closed it. About 7% of its writes were dropped as `late`.

## Cause
The oldest connection was probed, and its answer was thrown away if it had closed by the next look. So the machine seemed silent while it talked all the time.

## Fix
A connection's counts are read as it closes. And a probe that gets no answer is followed by one on each of the machine's connections.

## Test
`closing_in_turn_drops_writes` in `tools/faults/cases` was seen to fail before the fix and to pass after it.
Before the fix, each of 36 rounds lost a write. A loss is excused only in a round in which another host's polls showed a stall of 150 ms.
A second model read that excuse, and found the case stricter than before, since a spoilt round must be repeated and any other loss fails. The program from before the fix failed it in 3 of 3 runs.

## Cost
A cut of the probed connection alone is no longer noticed early, if the machine has over eight.

## Attempts
None failed.
