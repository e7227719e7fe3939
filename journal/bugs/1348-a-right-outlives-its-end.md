# 1348: a removed neighbour stays in reach, and a passed packet leaves after its logged end

## Found by
A model that had written none of the product, on the released program.

## How it showed
An oven went on writing to a mixer that had left its `may_reach`. And a datagram that waited for ARP arrived after the chain had its connection's end.

## Cause
[Bug 1357](1357-unlisted-neighbours-are-written-to.md) has the first. For the second, a packet is marked with the end of its lease, and closing its socket doesn't recall it.

## Fix
The first is fixed with bug 1357. The second is open.

## Test
The case `unlisted_neighbour_is_written_to` is sound, and `passed_packet_outlives_its_end` is expected to show its fault.

## Cost
None beyond that of bug 1357.

## Attempts
None was built for the second. Expiring the socket's mark would serve only TCP, since a datagram keeps its own. The end would have to be logged no earlier than the last mark, or once the socket has nothing queued.
