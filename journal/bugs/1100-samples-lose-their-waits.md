# 1100: a node's samples lose their waits, and very short waits abort it

## Found by
A model that upgraded a cell from 0.4.0 under load. No released version has the bug.

## How it showed
`qgate status` said "0 writes/s" while 1,500 a second were forwarded. Its p99 of the last minute covered only the time since the last sample, at most 2 s.

## Cause
A node keeps its samples packed with postcard. The histogram was written as an array, which has no length there, and read as a list, so that `status` could read older nodes' JSON.
So the count of waits under 125 µs was taken for the length. On our disks that is 0, and the histogram came back empty.
With more than about 28 such waits in 2 s, unpacking fails, and the node would have aborted at the next request for its report. A unit test showed that error. We did not see it on a running node.

## Fix
The histogram is written as a list. No test had looked at the rate on real nodes, and `status_gives_the_rate_of_forwarded_writes` now does.
