# 458: a write that waits for its station's slow poll is dropped well within its deadline

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
With no fault and a deadline of 1 s, a station with an id for each message sent a write behind a poll that took 0.7 s. The write was always dropped as `late`. Before the fix of bug 412 it ran, and lost its answer.

## Cause
A write passes its connection's polls after a share of its deadline. Only a poll's reply excuses that wait, and only for a write that is still waiting. So a wait of 300 ms or more counted as the gate's.

## Fix
A write that would by then be too late for its own answer doesn't pass. It waits for the poll's reply, or for its cutoff.

## Test
The simulator's `write_that_waits_for_its_station_s_slow_poll_is_run_and_confirmed` fails without the fix and passes with it. So does the finder's script.

## Cost
Such a write is still dropped if the poll outlasts its deadline, even at a device that could serve both at once.

## Attempts
Passing sooner was weighed. It would have cost the answers of polls that are now served.
