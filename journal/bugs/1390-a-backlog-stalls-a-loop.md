# 1390: a failover with a great backlog stalls its loop, and memory grows in a flood

## Found by
A model that read the journal, the manual and the tests of 0.5.0.

## How it showed
Another cell of the same loop loses a write while a new leader takes over tens of thousands of open ones. A node's memory was also still growing after ten minutes of flood.

## Cause
A takeover takes time for each open write (bug 860). The growth isn't traced.

## Fix
None yet.

## Test
The case `backlog_stalls_its_loop` is expected to show the stall. The growth has no test.

## Cost
None.

## Attempts
The case first timed polls after the kill alone, and saw at most 17 ms. With writes, and the old leader started again, one was lost in both runs, and none without the flood.
