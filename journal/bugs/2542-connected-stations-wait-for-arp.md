# 2542: a node that was cut from its stations kept their addresses for a minute

## Found by
A model that put a hall of 0.6.0 under stress.

## How it showed
All 56 controllers of one node got no write for 46 s, and `status` named no problem. Cuts of 10 s were never mended.

## Cause
An address moved only once a station asked for it in vain, which it does when its ARP entry has gone stale.

## Fix
[The holder asks its peers to probe a silent host](../silent-stations.md).

## Test
`it_leaves_within_a_second_if_they_are_connected` in the simulator, and the case `connected_station_waits_for_arp`. `it_stays_if_no_node_reaches_them_whenever_that_ends` checks the other side.
