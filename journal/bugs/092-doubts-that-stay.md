# 92: writes stay in doubt although a node knew the truth

## Found by
Two models that read the journal of commit 49e09ef, and had written none of the product.

## How it showed
In the simulator, writes stayed `in_doubt` behind 4,096 later doubts, after a relaying node's restart, and around an accepted loss. The counters of doubts also fell short.

## Cause
A chain's summary keeps only the newest 4,096 doubts, and no other can be amended. A relay keeps the answers that it passed on only in memory.
A node that hadn't seen a write commit before an accepted loss says nothing about it.

## Fix
From format 4 on, the summary keeps up to 65,536 doubts, which is more than three nodes can have under way in one cell. All but the newest 4,096 lapse once the chain is about four million records further on, since every checkpoint holds them.
The fix of [bug 41](041-drops-left-in-doubt.md) closed two other ways to a lasting doubt.
The two other cases stay. A relay that has restarted no longer knows the truth, and neither does a node whose record may have been lost and sent under another.

## Test
`doubts_outnumber_amendments` in `tools/faults/cases` was seen to fail before the fix and to pass after it. `all_the_doubts_of_a_lost_leader_can_be_amended_until_the_chain_is_far_beyond_them` covers the bounds.
The simulator's `KnownOutcomes` no longer excuses a write behind 4,096 later doubts.

## Cost
Up to 1 MB more in each of a cell's checkpoints and in each copy of its summary, until those doubts are amended or lapse.

## Attempts
Ranges of indexes would be smaller, but an amendment must name its record by hash. A node that comes back may know the fate of another record that it once had at that index.
