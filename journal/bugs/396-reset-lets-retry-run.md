# 396: the reset of a stuck reply lets a retry run twice

## Found by
A model that was asked to break the fix of bug 371, on real nodes.

## How it showed
A fixed-id station with a timeout of 3 s was cut off for 0.55 s as its write ran. The node reset the connection, and the station's retry ran again. Release 0.3.0 delivers the answer when the cut heals.

## Cause
The node can't tell a patient station from one that has given up, and would take the stale answer for its next write. It resets both. The answer has been reported as given by then, so the retry is a new command.

## Fix
The reset stays, since a confirmation of a write that never ran is worse than a broken connection. But it now takes the report of the answer back.
The write is listed as one whose answer may or may not have arrived. A repeat is then neither run nor confirmed, as after a lost node. [Bug 451](451-own-cut-discards-answer.md) extended that to every reset.

## Test
The case `cut_reset_runs_retry` shows the fault without the fix, and passes with it. So does the finder's script.

## Cost
Such a station can't repeat that very command for 10 s, unless it sends another under the same id. A retry after that runs again, which is bug 91.

## Attempts
Giving the retry the first answer would be wrong if only the station's acknowledgement had been lost, since its repeat is then a new command.
