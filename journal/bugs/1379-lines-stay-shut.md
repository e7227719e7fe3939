# 1379: a controller or a station stayed shut for minutes or for good

## Found by
A model that had written none of the product, on real processes.

## How it showed
A controller whose path went from 2 to 600 ms was never reached again. Controllers on lwIP stayed shut for 12 to 180 s after a one-way cut. After a planned stop, probes filled a link of 19,200 bit/s.

## Cause
The wait for a handshake went by the least round trip ever seen. The second is bug 1385. And an adopted socket has no round trip, which was taken for a near station.

## Fix
A line forgets its round trip after a second of failed handshakes. A connection's round trip moves with it to the next node.

## Test
`slower_path_shuts_controller` and `lost_handshake_shuts_lwip_controller` show their faults on 0.5.0, and pass. `it_keeps_its_round_trip_although_its_new_socket_has_measured_none` covers the move. In the finder's scripts the link carried 5,544 bit/s where it had 21,000, and a distant station lost none of 145 writes in planned moves.

## Cost
After an outage of a second, handshakes wait as long as a new line's do.

## Attempts
None failed.
