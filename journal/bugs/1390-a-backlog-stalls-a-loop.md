# 1390: a failover with a great backlog stalls its loop, and memory grows in a flood

## Found by
A model that read the journal, the manual and the tests of 0.5.0.

## How it showed
Another cell of the same loop loses a write while a new leader takes over tens of thousands of open ones. A node's memory was also still growing after ten minutes of flood.

## Cause
A takeover takes time for each open write (bug 860). In a profile of the case, the largest share outside the kernel was the walks over a controller's holds, at about 11% of all samples: `Holds::advance` and `awaits_peer` visit every hold, and each hold's expiry calls them again.
Decoding the open writes for peers' lists came next, at about 4%.

The growth didn't show in a flood without readers. In 30 minutes of 4,800 writes and 2,000 polls a second on 12 cells, the largest node's own memory was:

| minute | 1 | 2 | 5 | 9 | 15 | 21 | 28 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| MiB | 25 | 60 | 63 | 76 | 77 | 77 | 78 |

The other two still gained 4 and 7 MiB after minute 15. That run ended before any segment was full.
A second one put the same load on 3 cells for 18 minutes, which filled segments, and searched the whole plant for events every 30 s. All three nodes stayed between 36 and 48 MiB from minute 6 on.
Both ran on a busy machine, and lost 2% of their writes. The run that grew had 42 cells, far more load, heavier searches and a feed, and its growth isn't traced.

A third run was like that one, on commit 1d70ba0d for 45 minutes: 42 cells, 12,000 writes a second offered, a feed, a witness, an archive and searches. The nodes' own memory was 51 to 247 MiB in the first five minutes, 192 to 277 until minute 20, and 186 to 239 after that. Its peak of 325 MiB came by minute 16, so it levels off.
We didn't find what holds it. Only 44 of up to 135 rounds of searches finished, and we don't know whether they slowed or stopped.

## Fix
None yet. Keeping the holds in the order of their expiries would end those walks, and was not built.

## Test
The case `backlog_stalls_its_loop` is expected to show the stall. The memory has no test.

## Cost
None.

## Attempts
The case first timed polls after the kill alone, and saw at most 17 ms. With writes, and the old leader started again, one was lost in both runs, and none without the flood.
