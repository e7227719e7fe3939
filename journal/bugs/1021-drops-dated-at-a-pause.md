# 1021: dropped writes can be dated before they were sent

## Found by
[The check of 0.5.0](../check-of-0.5.0.md), which compares each record's time with its station's.

## How it showed
A node was paused for 1.5 s while 5% of the stations' packets were lost. A pipelining station lost one packet as the pause began, and sent 13 more writes behind it.
All were rightly dropped as `late`. But each is dated at the start of the pause, up to 1.3 s before it was sent, so a search by time can miss it.
That happened on one connection in five rounds of 9.3 million writes, and never to a forwarded write.

## Cause
Not traced. The time is that of the last packet before the gap, so the node probably has no later stamp for bytes that the kernel kept out of order.

## Fix
None, and no test in the repository shows it.
