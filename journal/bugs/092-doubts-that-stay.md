# 92: writes stay in doubt although a node knew the truth

## Found by
Two models that read the journal of commit 49e09ef, and had written none of the product.

## How it showed
In the simulator, writes stayed `in_doubt` behind 4,096 later doubts, after a relaying node's restart, and around an accepted loss. The counters of doubts also fell short.

## Cause
A chain's summary keeps only the newest 4,096 doubts, and no other can be amended. A relay keeps the answers that it passed on only in memory.
A node that hadn't seen a write commit before an accepted loss says nothing about it.

## Fix
None for these. The fix of [bug 41](041-drops-left-in-doubt.md) closed two other ways to a lasting doubt.

## Test
`doubts_outnumber_amendments` in `tools/faults/cases` is expected to fail. The other ways have been seen only in the simulator.

## Cost
None.

## Attempts
No fix was attempted. The summary could keep doubts as ranges of indexes, since a lost leader's are mostly in a row. That changes its format.
