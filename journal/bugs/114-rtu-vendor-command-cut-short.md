# An RTU station's vendor command was forwarded a byte short

## Found by
A model that tested 49e09ef.

## How it showed
The station's bytes came one by one, and the command's CRC ended in zero. The log and the device lacked its last byte.

## Cause
A request without a layout ends where its CRC passes, and such a frame passes a byte early.

## Fix
It counts as whole only after a pause: 5 ms, or twice the longest gap between its pieces.

## Test
`an_rtu_station_s_vendor_command_waits_for_a_last_byte_of_zero`, in `node/src/stations/connection.rs`.

## Cost
The pause comes out of the request's deadline. A frame that comes in one piece, but for a last zero over 5 ms later, is still cut short.

## Attempts
None failed.
