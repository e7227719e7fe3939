# 1780: closing a screen stops a drive whose station only polls

## Found by
A model that tried the fix of bug 1311, on real processes.

## How it showed
A screen wrote to a drive, and a station then wrote and went on polling. When the screen closed, the gate ended the drive's connection.

## Cause
That fix ends the connection when a station that has written leaves, unless another writes steadily. Polls don't count.

## Fix
None yet.

## Test
`closing_a_screen_that_wrote_first_stops_no_drive_whose_station_only_polls` is expected to fail.

## Cost
None.

## Attempts
None. Counting polls would keep a drive running whose station is lost while a screen polls it, which is worse.
