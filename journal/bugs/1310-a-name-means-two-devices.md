# 1310: with a host name, requests went to two addresses

## Found by
A model that had written none of the product, on real processes.

## How it showed
After a name moved, ten of ten writes went to the old device and their read-backs to the new one. With two addresses, a device received 1, 200, 100. A successor whose look-ups failed wrote to the former address.

## Cause
Each dial of each node chose an address for itself, and any handshake from the source address counted as the end of all earlier connections.

## Fix
[The chain says where a device is](../one-address-for-a-name.md).

## Test
`leader_keeps_former_address`, `second_address_lets_stalled_write_undo`, `successor_goes_by_old_look_up` and `lone_node_polls_former_address` show their faults on 0.5.0, and pass. `standby_is_never_tried` and `boot_without_dns_writes_to_former_address` guard what worked.

## Cost
A named controller's first write waits for one more commit. With a source address, a write in doubt keeps the leader from the name's other addresses until the first answers or leaves the name.

## Attempts
A second model found two faults in the first version. After a boot without a name server it used the chain's address, however old, and another device ran 155 writes. And without a quorum, polls never left the former address.
