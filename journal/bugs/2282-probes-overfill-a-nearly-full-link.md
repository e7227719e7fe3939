# 2282: probes overfill a link that keepalives have nearly filled

## Found by
A model that measured the fix for bug 2003. 0.6.0 didn't have it.

## How it showed
A host with idle connections over 19,200 bit/s wrote once on each, in turn. With 28 connections it lost nothing. With 32 it lost about 25 writes in three runs of four, and about 14 with a timeout of 3 s stated. With 40 it lost 39, and 0.6.0 lost none with 48.

## Cause
The kernel's keepalives take 2% of that link for each connection, and the host's probes a quarter. The writes then build a queue. A connection that is newly probed, or whose proof has lapsed, sends two packets in each round trip until it has proved itself, though the budget counts it as idle. That lengthens the queue until every proof lapses, and the keepalives then reset the connections.

## Fix
None yet. `status` names the host and the line for `unprobed_hosts`, with which all writes run.

## Test
The case `many_connections_lose_slow_link` is expected to fail.

## Attempts
The fix for bug 2281 didn't end it. The budget could count such a connection at its full cost. By reasoning, a distant host's connections would then recover from a cut one at a time, so we left it.
