# 2961: a node kept the answers of closed connections for a minute

## Found by
The simulator's test `outcomes::log_of_a_follower_that_catches_up_in_one_turn_is_bounded`, once the fix for [bug 2960](2960-first-write-seems-a-tick-younger.md) had changed its course.

## How it showed
Half a minute after a flood, its leader held 2.33 MB, where `BoundedMemory` allows 2.10. That fix wasn't the cause. Without it, the test's own seed gave 1.99 MB, and the next three gave 2.24 to 2.31.

## Cause
About 3,400 answers had never reached their stations, and P4 has the leader remember those writes for a minute. That takes over 1 MB, and is right. But `heaptrack` showed two wastes beside it.
- A node kept each such answer's half of a receipt for that minute too, though its connection had gone and nothing could give the other half.
- The index of commands kept room for up to 1,024 more attempts until its next compaction, which an idle cell doesn't have.

## Fix
Such a half goes after 600 ms, when nothing looks at it any longer. Each sweep gives the spare room back, by the rule that a compaction follows. Together they save 265 to 321 kB in four seeds, and weren't measured apart.

## Test
That same test, with its limit and seed unchanged. Six seeds now give 1.66 to 2.05 MB, and its own is the highest. So another change of its course may still cross the limit, which allows nothing for unsettled writes that aren't in doubt.
