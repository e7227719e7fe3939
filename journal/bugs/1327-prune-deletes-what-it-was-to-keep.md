# 1327: `prune --keep-days 400` deletes today's records after an interrupted run

## Found by
A model that had written none of the product, on real nodes.

## How it showed
A run with `--keep-days 0` was stopped once it had stored its `.start`. A dry run with 400 days then said `nothing to prune`, and the real one deleted the only copy of a segment of that day.

## Cause
The dry run and the real one took different paths. With an empty plan, the real one deleted all before the newest `.start`, on the earlier run's authority.
`archive` took the `.start` at its word too. It no longer checked the segments before it, and deleted the node's own copies unread.

## Fix
One `Plan` covers the leftovers too, by this run's days. The dry run prints it, and the real one follows it. Finishing takes two nodes' clocks, unless the records were old enough already when the nodes signed the note.
The `.start`, the first values and the first segment that stays are read again just before the deletion. `archive` looks after a segment for as long as it is there.

## Test
`a_run_that_was_cut_short_is_finished_only_as_far_as_the_next_one_may_delete` and `a_store_that_fails_after_each_step_of_either_command_loses_nothing` in `tests/audit/pruning.rs`. The older tests there finished a prune with `--keep-days 60000`, and so demanded this bug.

## Cost
None.

## Attempts
Deleting only the old part of the leftovers was dropped, since the archive may lack the values at that place.

The first fix always said how to call the earlier run off. Another model followed that advice after a segment had gone, and the archive no longer verified. The advice now comes only if nothing has been deleted.
