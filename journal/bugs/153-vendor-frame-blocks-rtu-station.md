# An RTU station's vendor command was lost if its next request followed at once

## Found by
A model that was asked to break the first fixes.

## How it showed
A broadcast of a vendor's command and a poll 2 ms later were both lost, and so were the next five polls.

## Cause
The command waited for its pause, and its CRC was then tested only over all that had come.

## Fix
A request without a layout also ends where it passes its CRC and a whole request follows. It keeps the time of its own arrival.

## Test
`an_rtu_station_s_vendor_command_ends_where_its_next_request_begins`.

## Cost
None. Three such commands that come in one segment still can't be told apart.

## Attempts
None failed.
