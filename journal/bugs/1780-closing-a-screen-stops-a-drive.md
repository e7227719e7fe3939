# 1780: closing a screen that has written stops a drive

## Found by
A model that tried the fix of bug 1311, on real processes.

## How it showed
A screen wrote to a drive, and a station then wrote and went on polling. When the screen closed, the gate ended the drive's connection.

## Cause
That fix ends the connection when a station that has written leaves, unless another writes steadily. Polls don't count. If the one that leaves writes steadily too, nothing does.

## Fix
None yet.

## Test
`closing_a_screen_that_wrote_first_stops_no_drive_whose_station_only_polls` and `nor_does_that_of_a_screen_that_came_first_and_wrote_a_sign_of_life` are expected to fail.

## Cost
None.

## Attempts
Swap the two stations' names, and the same bytes are those of a commander that is lost while a screen that wrote later polls on. So any rule that spares this drive keeps that one running, which is worse.
We built three rules that ranked steady writers, and each hid a commander's loss. [The design](../watchdogs.md#between-two-steady-writers) has them.

A testing model showed that a screen which once made three writes, 2 s apart, also stops the drive when it closes later. The rule before this one spared that drive. We kept the new rule, since a drive that runs on is worse. This way has no test.
