# 121: an idle node drops fresh writes as late

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A plant had `deadline_ms = 1000`, and one controller had 50. One in ten pairs of writes that shared a packet was dropped as `late` within a millisecond, with no fault and no load.

## Cause
The kernel dates only the last bytes in a socket, so earlier frames are dated from when the loop last knew the socket to be empty. That is before its sleep, whose length followed the plant's deadline alone.

## Fix
A loop sleeps for at most a tenth of the shortest deadline among its controllers.

## Test
The fault case `paired_writes_dropped_late`.

## Cost
An idle node wakes as often as it would if the whole plant had its shortest deadline.

## Attempts
Dating from the end of the sleep would be wrong, since the process may have been paused in it.
