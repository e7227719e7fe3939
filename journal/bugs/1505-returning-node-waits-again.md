# 1505: a node that returned from a stop sent an exempt controller nothing

## Found by
A model that had written none of the product, on real processes.

## How it showed
Writes stopped for 19 to 21 s under `transit_max_ms = 20000`, and for 0.8 s by default.

## Cause
Each process began an exemption's wait afresh, however old the record.

## Fix
The wait ends once the last 256 records show a write that a leader has forwarded to that device under the exemption. Without such a write the node still waits, since nothing else dates the record.

## Test
`returning_node_stops_exempt_controller` shows the fault on 0.5.0, and passes. `returning_node_stops_idle_exempt_controller` is expected to show the rest.

## Cost
None was measured.

## Attempts
Calling a waiting node unfit to lead was rejected. After a cold start it would move the lead for all the cell's controllers.
