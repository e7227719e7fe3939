# 1318: a UDP station that slept for 10 s lost writes without a trace

## Found by
A model that had written none of the product, on real processes.

## How it showed
28 of 3,600 writes were neither run, logged nor counted.

## Cause
The sweep ended an idle session, and its socket stayed open until the loop next woke. The datagram that woke it was closed with it.

## Fix
The sweep connects the socket to a port that never sends, so that the station's datagrams go to the gate's port again. The socket stays open until a later sweep finds it empty, and a datagram that the kernel had already chosen it for is served.

## Test
`idle_udp_session_swallows_write` lost 19 of 1,200 writes on 0.5.0, and loses none. `an_idle_session_outlives_its_detaching_and_leaves_its_successor_alone` has the two steps. The race in the kernel itself can't be staged.

## Cost
One system call for each idle session.

## Attempts
A close in the same sweep alone would still lose a datagram that came between the look and the close. We didn't build that.

The first fix closed the socket right after it had been detached and found empty. The finder's script then lost 1 of 18,000 writes. We take that for a datagram which was queued just after the look, as [bug 1800](1800-new-udp-ports-lose-writes.md) showed at a session's start. It was not traced.
