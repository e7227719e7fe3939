# 1370: `retry_of` named a dropped try

## Found by
A model that tested 0.5.0 on real processes.

## How it showed
A dropped try, a forwarded one and a duplicate all led to the first, so the log said that the command had not run.

## Cause
A series named its first attempt, and no reader used the leader's `Repeat` statement.

## Fix
It names the first try that wasn't dropped, and for a duplicate the write that the leader named. A retry that runs still lacks the mark if its first try was logged later or has a receipt (620).

An export begins at the earliest write that one of its own retries.

## Test
`dropped_try_hides_none_that_may_have_run`. The first script passes. So does `a_retry_is_marked_in_an_export_that_begins_after_its_first_try`, which was expected to fail. 

## What the records alone couldn't show
Two histories give the same records. In one, a station retries at once through a node whose clock is 61 s ahead. In the other the clocks agree, and the station gives the same command anew 61 s later. A write's time is its own node's, and its wait is only a duration. Dropping the minute between nodes would mark the second as a double run, so I left it. It would take a record of the leader's clock at each write.

The nodes now go by [the median of their clocks](../median-of-clocks.md), so the first history no longer gives those records. The expected failure fed the reader two times and nothing else, and can never pass. The case `retry_through_a_fast_clock_has_no_mark` replaces it on real nodes, and shows the fault on 0.6.0.

## Cost
A search keeps each run's drops while it labels. An export reads its first 33 blocks once more, and may show up to a minute before its range.

## Attempts
None failed.
