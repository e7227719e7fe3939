# 452: A restored disk can have an old refusal logged twice

## Found by
The simulator, in seed 810501078. A model traced it.

## How it showed
A node's disk was copied while it kept a refused write for the chain, which then logged it. After 90 starts of the cell's nodes, the disk was set back to that copy. The write was logged again, and both records say `dropped`. It never ran.
In a later seed the first record said `in_doubt`, since its leader had been lost.

## Cause
The chain's summary remembers the newest record of 64 processes, as in [bug 34](034-logged-twice-after-restarts.md). It had forgotten the one that refused the write.

## Fix
The summary keeps the time of the last write of each node's forgotten processes. A kept write that is no later [gets a note in place of a record](../records-without-a-quorum.md#processes-that-the-chain-has-forgotten).

## Test
The simulator's `refusal_on_a_disk_that_is_restored_after_many_restarts_is_logged_once` was an expected failure. `write_that_ran_as_its_node_was_cut_off_is_not_called_dropped_after_a_restore` has a write that was forwarded. It was not shown on real processes.

## Cost
Up to 2 KB in a summary, and a search of a short list for each write. A process that wrote only before format 6 has no such time, so its refusals can still be logged twice, both times as dropped.

## Attempts
At first none was built. A process that the summary doesn't know has either been forgotten or never had a record logged, and in the second case its refusals must be logged. A longer list would only move the bound.
Telling the two apart takes a search of the sealed history, which may have been trimmed.

Two rules were weighed later. One discards the refusals of a process that the restored disk's own summary knew and the chain's has forgotten. It misses a process that had logged nothing when the copy was made.
The other discards them if the chain has two later processes of the node that this disk never saw. It loses the record if the disk was wiped in between, and it must keep all refusals back until the node has caught up. Both risk a missing record to avoid a second copy.
