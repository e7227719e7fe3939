# 1780: closing a screen that has written stops a drive

## Found by
A model that tried the fix of bug 1311, on real processes.

## How it showed
A screen wrote to a drive, and a station then wrote and went on polling. When the screen closed, the gate ended the drive's connection.

## Cause
The connection for writes ends when [any station that has written](../writers-are-not-ranked.md) leaves, or is silent for 3 s while others use it.

## Fix
None for the default, since a drive that runs on is worse. `commanded_by` names the stations that count, and `status` advises it after each such end.

## Test
`closing_a_screen_that_wrote_first_stops_no_drive_whose_station_only_polls` is expected to fail. `commanded_by_spares_that_drive_and_still_shows_its_station_s_loss` passes.

## Cost
None.

## Attempts
Swap the two stations' names, and the same bytes are those of a commander that is lost while a screen that wrote later polls on. So any rule that spares this drive keeps that one running, which is worse.
We built three rules that ranked steady writers, and each hid a commander's loss. [The design](../watchdogs.md#between-two-steady-writers) has them.

A testing model showed that a screen which once made three writes, 2 s apart, also stops the drive when it closes later. The rule before this one spared that drive. We kept the new rule, since a drive that runs on is worse. This way has no test.
