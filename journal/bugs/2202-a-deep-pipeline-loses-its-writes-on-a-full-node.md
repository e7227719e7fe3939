# 2202: a deep pipeline loses its writes on a full node

## Found by
A model that had written none of the code, before 0.7.0 was released.

## How it showed
Sixteen stations on loopback each kept 256 writes open, with `deadline_ms = 3000`. Within seconds, up to 4,080 were dropped at once, most as `late` and with an `early_ms` of about 2,700. Neither `commanded_by` nor `station_timeout_ms` changed that.
On a crowded machine it happened in 7 of 8 runs, and in none of 8 with 0.6.0 beside them. That comparison is open to doubt, since the new program was built without link-time optimisation.

## Cause
A write is dated by the last time that its socket was empty, and one read takes 2,048 bytes. If a station refills the socket faster than its turn comes, that time never advances, though no byte waits long.
Each reply then also searches the unread bytes, which keeps the node slow. Both rules are as in 0.6.0. Nobody has traced why that version gets out of this state within 350 ms.

## Fix
None yet. A full read could note how many bytes lie unread, since all others come later. That must not make bytes seem young that have waited in the station behind a closed window.

## Test
`a_write_is_dated_closely_although_its_socket_is_never_empty` is expected to fail.
