# 4018: a moved connection hangs, breaks or forgets its segment size

## Found by
Two models that tested failovers and public reports, on real processes. 0.6.0 has all three.

## How it showed
- Behind the usual stateful firewall, a failover back to the node that had seen a connection open neither reset nor answered it.
- With `nf_conntrack_tcp_loose = 0`, a planned stop broke every connection.
- After a planned stop, a station whose link takes 256 bytes never got a long reply.

## Cause
A node's firewall took for invalid the segments of a connection whose latest numbers, or whose handshake, it had missed.
The kernel works out a socket's segment size as it connects, and the adopted options came after that.

## Fix
A node has its firewall resume each connection that it adopts or tickles. That one order makes or updates the entry, and turns off the check of its numbers. It doesn't mark the entry as answered, so the firewall's rules still apply as they do to a connection that it picks up itself.
An adopted socket gets `TCP_MAXSEG` before it connects.

## Test
The cases `firewall_hides_a_lost_connection`, `strict_firewall_breaks_a_planned_stop` and `moved_connection_forgets_its_segment_size`.

## Cost
One call for each station and round of tickles, after the first tickles have left. The firewall no longer checks a moved connection's numbers, though TCP still does.
