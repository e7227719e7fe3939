# 1800: a UDP write from a new port vanished

## Found by
A model that had written none of the product, on real processes. 0.5.0 has it too.

## How it showed
Six stations took a new port for each write, and their scans shared a clock. 10 of 24,177 writes had no answer, no record and no count.

## Cause
A session's socket is bound before it is connected, and in between the kernel may choose it for another station's datagram. The port emptied it once, but a datagram could be queued just after that, and the session discarded it.

## Fix
The session hands such a datagram to the port, which wakes its loop with an empty datagram. The write's deadline counts from when that socket was opened.
One whose station has meanwhile got its own session is discarded, since later ones may have passed it. That is now logged, and counted among the malformed frames.

## Test
`a_datagram_that_another_stations_socket_has_caught_gets_its_own_session`. The finder's script lost none of 28,104.

## Cost
A few system calls for each such datagram.

## Attempts
A filter that steers all new stations to the port's socket was rejected by reasoning. A socket at one address still wins over a port that listens at all.
