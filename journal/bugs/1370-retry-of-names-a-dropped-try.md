# 1370: `retry_of` named a dropped try

## Found by
A model that tested 0.5.0 on real processes.

## How it showed
A dropped try, a forwarded one and a duplicate all led to the first, so the log said that the command had not run.

## Cause
A series named its first attempt, and no reader used the leader's `Repeat` statement.

## Fix
It names the first try that wasn't dropped, and for a duplicate the write that the leader named. A retry that runs still lacks the mark if its first try was logged later, lies before an export or has a receipt (620).

## Test
`dropped_try_hides_none_that_may_have_run`. The first script passes. `a_retry_is_marked_in_an_export_that_begins_after_its_first_try` is expected to fail.

## Cost
A search keeps each run's drops while it labels.

## Attempts
None failed.
