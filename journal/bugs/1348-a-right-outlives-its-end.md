# 1348: a removed neighbour stays in reach, and a passed packet leaves after its logged end

## Found by
A model that had written none of the product, on the released program.

## How it showed
An oven went on writing to a mixer that had left its `may_reach`. And a datagram that waited for ARP arrived after the chain had its connection's end.

## Cause
[Bug 1357](1357-unlisted-neighbours-are-written-to.md) has the first. For the second, a packet is marked with the end of its lease, and closing its socket doesn't recall it.

## Fix
The first is fixed with bug 1357. For the second, the node keeps the socket that faced the controller, and logs the end once the kernel charges it for no packet (`SO_MEMINFO`), or its lease is over. A TCP connection is still reset at once.

## Test
The cases `unlisted_neighbour_is_written_to` and `passed_packet_outlives_its_end`. The second showed its fault before the fix. No case covers TCP.

## Cost
Beside that of bug 1357, a connection to a controller that answers no ARP is logged as ended up to 3 s later, and counts against the limits until then.

## Attempts
Expiring the socket's mark would serve only TCP, since a datagram keeps its own. Always waiting for the lease would add 3 s of doubt to every report. `SIOCOUTQ` counts queued packets only for UDP. None of the three was built.
