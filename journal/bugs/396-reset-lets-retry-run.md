# 396: the reset of a stuck reply lets a retry run twice

## Found by
A model that was asked to break the fix of bug 371, on real nodes.

## How it showed
A fixed-id station with a timeout of 3 s was cut off for 0.55 s as its write ran. The node reset the connection, and the station's retry ran again. Release 0.3.0 delivers the answer when the cut heals.

## Cause
The node can't tell a patient station from one that has given up, and would take the stale answer for its next write. It resets both. The answer has been reported as given by then, so the retry is a new command.

## Fix
None. The reset stays, since a confirmation of a write that never ran is worse than a broken connection, which tells the station truly that it doesn't know.

## Test
The case `cut_reset_runs_retry` is expected to fail.

## Cost
None.

## Attempts
A node could report an answer only once the station has acknowledged it, or take the report back at the reset. It has forgotten the write by then, so that needs it to keep each answered write until the acknowledgement. That is left to try.
