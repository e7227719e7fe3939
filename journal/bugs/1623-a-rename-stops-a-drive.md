# 1623: renaming a drive ended its connection under a live station

## Found by
A model that had written none of the product, on real processes.

## How it showed
The connection that had written ended as `apply` ran. Adding `watch` did the same.

## Cause
A line connected anew if any of its controller's settings differed.

## Fix
It leaves out those that only the stations' side or the log goes by.

## Test
`a_drive_keeps_its_connection_when_it_is_renamed` fails without the fix, and passes. So does the finder's script.

## Cost
None.

## Attempts
None failed.
