# 4280: a catch-up fills a slow link's queue

## Found by
A model that tested the store, as a lead: at 10 Mbit/s a catch-up cost the other two nodes' stations up to all their writes.

## How it showed
With each node's cable held to 10 Mbit/s, the source's queue had 23 ms of history, and up to 67.

## Cause
The history's send buffer was fixed at 64 KiB, which is 5 ms at 100 Mbit/s.

## Fix
The sender writes only while its unacknowledged bytes are under a window. That follows the speed at which they have left, so that it holds a round trip and 2 ms.
In these runs two stations sent 1,200 writes through the other two nodes during a copy of 7 MB, on a machine with a load of 60 to 150.

| option | writes lost | the queue, ms |
| --- | --- | --- |
| A fixed send buffer | 312; 400; 360 | 23, and up to 101 |
| A send buffer that follows the speed | 49; 51; 8 | 7, and up to 48. We suppose that the kernel lets its last unsent segment grow past the buffer. |
| **A window on the unacknowledged bytes** | 6; 13 | 1, and up to 2 |

Most of those last losses came as the copy ended, which is [bug 4281](4281-newest-records-fill-a-slow-link.md).

## Test
The case `catch_up_fills_a_slow_link`. It measures the queue, since lost writes would need a quiet machine.

## Cost
The sender writes in smaller pieces, and looks at a full window every 250 µs. Over a quick link, a node with about 25 MB to copy was healthy after 1.1 to 2.0 s, against 1.0 to 1.4 s before.
