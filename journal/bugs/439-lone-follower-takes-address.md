# 439: a follower that is cut off from its peers takes a floating address from them

## Found by
A model that had written none of the product, on real nodes.

## How it showed
All frames between one follower and the other two nodes were dropped, and everything else passed. After 4 s it took the floating address from the healthy leader.
No write passed in 17 of 25 s, and `qgate status` named only the rightful holder. It is the same in 0.3.0.

## Cause
The last node of three takes an address that nobody answers for, so that polls go on. This node sees just what the last one would: no peer, no answer to its probes, and other hosts on the network.
The holder can't hear it either, and so doesn't answer its announcements.

## Fix
See [bug 1307](1307-a-lone-node-takes-the-addresses.md).

## Test
The fault case `lone_follower_takes_address` shows it on 0.5.0.

## Cost
None.

## Attempts
None has been made. Only the stations know whether the holder is alive.
The node could wait until one had asked for the address in vain. But a station may trust its ARP cache for minutes, so polls would stop for that long after two nodes were lost.
