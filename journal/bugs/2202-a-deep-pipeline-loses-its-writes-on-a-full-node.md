# 2202: a deep pipeline loses its writes on a full node

## Found by
A model that had written none of the code, before 0.7.0 was released.

## How it showed
Sixteen stations on loopback each kept 256 writes open, with `deadline_ms = 3000`. Within seconds, up to 4,080 were dropped at once, most as `late` and with an `early_ms` of about 2,700. Neither `commanded_by` nor `station_timeout_ms` changed that.
On a crowded machine it happened in 7 of 8 runs, and in none of 8 with 0.6.0 beside them. That program was built without link-time optimisation. A true release build dropped none in 4 runs, though its largest `early_ms` was 640 to 870, against 100 to 270 with 0.6.0. In one pair of runs it took 12% more CPU time.

## Cause
A write is dated by the last time that its socket was empty, and one read takes 2,048 bytes. If a station refills the socket faster than its turn comes, that time never advances, though no byte waits long.
Once writes seem older than the shortest timeout, each reply also searches the unread bytes, which keeps the node slow. That search took about 8% of the leader's samples in a build for tests. Both rules are as in 0.6.0, and the profile showed no new work that grows with the open writes.

## Fix
Over plain TCP, a full read peeks at what it leaves behind. Once so many bytes have been read, all others are known to have come after that peek.
A peek that finds 16 KiB or more counts for nothing, since the window may be closed, and bytes that have waited in the station must not seem young. Nor does one that finds nothing, which is also how it fails.
With 1,600,000 writes from those sixteen stations, three runs without the fix each dropped 3,570 to 4,080 and never finished. Three beside them with it dropped none, in 22 s. In shorter runs the largest `early_ms` fell from over 1,400 to under 180. All were builds for tests.

The bug stays open for TLS and UDP, whose peeks need not see all that has come, around a move, and for a connection with over 18 KB open.

## Test
`a_write_is_dated_closely_although_its_socket_is_never_empty`. `no_write_in_a_socket_that_is_never_empty_seems_younger_than_it_is` and `writes_behind_a_window_that_may_be_closed_keep_the_age_of_the_first` each fail if the rule is loosened.
`a_datagram_is_dated_closely_although_its_socket_is_never_empty` is expected to fail.
