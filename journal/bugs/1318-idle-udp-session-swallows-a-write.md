# 1318: a UDP station that slept for 10 s lost writes without a trace

## Found by
A model that had written none of the product, on real processes.

## How it showed
28 of 3,600 writes were neither run, logged nor counted.

## Cause
The sweep ended an idle session, and its socket stayed open until the loop next woke. The datagram that woke it was closed with it.

## Fix
The sweep connects the socket to itself, so that the station's datagrams go to the port again. If the socket is then empty it is closed at once, and otherwise the session goes on. An adopted socket now also hands back what other stations sent before it was connected.

## Test
`idle_udp_session_swallows_write` lost 19 of 1,200 writes on 0.5.0, and loses none. The adopted socket has no test.

## Cost
One system call for each idle session.

## Attempts
A close in the same sweep alone would still lose a datagram that came between the look and the close. We didn't build that.

The finder's script later lost 1 of 3,600 writes on a busy machine, and none in four more runs. That is untraced. A guess is that the kernel had chosen the session's socket just before it was detached, and queued the datagram just after the last look.
