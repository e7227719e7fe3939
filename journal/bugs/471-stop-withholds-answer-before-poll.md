# 471: a planned stop withholds a slow write's answer if its station polls meanwhile

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
The leader held a floating address, and was stopped under a write of 0.5 s. The station, which counted its ids, then sent a poll. It got a reset instead of the write's answer, and its retry under a new id ran again.

## Cause
This is what is left of bug 464. A leaving holder reads no more, and takes any unread byte for a sign that the station has given the write up.

## Fix
An unread request counts only for a station without ids, which would take the answer for that request's. A connection is emptied before it is closed, so no reset overtakes the answer.

## Test
The fault case `planned_stop_withholds_answer_before_poll` fails without the fix and passes with it, as does the finder's script.

## Cost
None. The poll itself gets no answer, as before.

## Attempts
The first one worked.
