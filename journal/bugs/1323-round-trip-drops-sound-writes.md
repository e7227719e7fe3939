# 1323: a slow handshake or a long round trip made a healthy cell drop writes

## Found by
A model that had written none of the product, on real processes.

## How it showed
One lost packet in an idle connection's handshake cost another connection a quarter of its writes. A station 400 ms away had its repeated commands dropped as duplicates.

## Cause
A machine's pace of probes was that of the last connection to be probed, so a round could outlast another's allowance. A receipt's limit had no room for the way there and back.

## Fix
The pace goes by the machine's nearest connection, and each connection's allowance by its own round trip. The limit of a receipt allows for the round trip.

## Test
`slow_handshake_drops_other_connections_writes` shows the fault on 0.5.0, and passes.

## Cost
None was measured.

## Attempts
None failed.
