# 452: A restored disk can have an old refusal logged twice

## Found by
The simulator, in seed 810501078. A model traced it.

## How it showed
A node's disk was copied while it kept a refused write for the chain, which then logged it. After 90 starts of the cell's nodes, the disk was set back to that copy. The write was logged again, and both records say `dropped`. It never ran.

## Cause
The chain's summary remembers the newest record of 64 processes, as in [bug 34](034-logged-twice-after-restarts.md). It had forgotten the one that refused the write.

## Fix
None. It is open. Both records have the same id, so a reader can tell that they are one write.

## Test
The simulator's `refusal_on_a_disk_that_is_restored_after_many_restarts_is_logged_once` is marked as expected to fail. It was not shown on real processes.

## Cost
None.

## Attempts
None was built. A process that the summary doesn't know has either been forgotten or never had a record logged, and in the second case its refusals must be logged. A longer list would only move the bound.
Telling the two apart takes a search of the sealed history, which may have been trimmed.
