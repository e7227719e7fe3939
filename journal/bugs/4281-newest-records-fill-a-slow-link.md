# 4281: the newest records of a catch-up fill a slow link

This bug is open.

## Found by
The model that fixed [bug 4280](4280-catch-up-fills-a-slow-link.md), in what was left of its losses.

## How it showed
At 10 Mbit/s, the other nodes' stations lost 6 and 9 writes as a copy of history ended. After a short stop, the leader overflowed a queue of 25 ms.

## Cause
By reading, the records that the leader still has in memory go over the live link, as fast as its socket takes them.

## Why it is open
There was no time for an attempt. A follower would have to be sent its backlog under a window, as history is, and yet get it at full speed when the cell has no quorum without it.

## Test
The case `newest_records_fill_a_slow_link` is expected to fail.
