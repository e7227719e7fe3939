# 245: timely writes to a distant controller were marked as late

## Found by
A model that tested 373e9f8.

## How it showed
A controller was 24 ms away, and slow over every third write. All of those were marked.

## Cause
A ping that had no answer after 8 ms counted as a stalled path, whatever the round trip.

## Fix
A ping gets twice the shortest round trip of a handshake, if that is longer.

## Test
The simulator's `timely_write_to_a_distant_controller_that_is_busy_is_not_marked` fails without the fix and passes with it. So does the script that found it.

## Cost
A cut from a distant controller is noticed that much later.

## Attempts
None failed.
