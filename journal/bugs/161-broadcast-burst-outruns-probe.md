# A burst of broadcasts outlasted the probe

## Found by
A model that was asked to break the first fixes.

## How it showed
Eight broadcasts lay in a stalled controller. After a failover, four of them ran behind a newer, confirmed write.

## Cause
Broadcasts over Modbus TCP took no room, so a connection could hold more requests than a successor allowed for.

## Fix
At most 12 broadcasts await their acknowledgement, and a successor allows for that many more.

## Test
`a_new_leader_s_write_waits_for_a_burst_of_broadcasts_that_its_predecessor_left`.

## Cost
With `broadcast_unit_0` over Modbus TCP, 12 more reads come between an unanswered write and the first on a new connection.

## Attempts
None failed.
