# 246: each new connection to a distant controller counted as an outage

## Found by
A model that tested 373e9f8.

## How it showed
A controller was 70 ms away, with `idle_close_ms` set. Writes were dropped as `controller_down`, and the lead went round.

## Cause
Each connection began with handshakes of 25, 50 and 25 ms, and 100 ms of failures count as out of reach.

## Fix
A handshake gets three times the shortest round trip so far, if that is longer. Before the first, the round trip is taken to be a twentieth of the deadline, up to 100 ms.

## Test
The simulator's `new_connection_to_a_distant_controller_is_no_outage` fails without the fix and passes with it. So does the script that found it.

## Cost
With a deadline over 170 ms, a node that has never reached a controller repeats a lost SYN later, after up to 300 ms.

## Attempts
None failed.
