# 1329: one wrong clock lets `prune` delete today's records

## Found by
A model that had written none of the product, on real nodes.

## How it showed
The clock of node c's machine was two years ahead, and `prune --keep-days 400` ran there. Both other nodes refused, and it deleted today's segment. Records that had been logged under slow clocks went the same way.

## Cause
A refusal was taken like a dead node, so the laxest node decided. A record's age went by its own time alone.

## Fix
The command reads the clocks of all the cell's nodes first. Two must answer, and none may put the records within the days to keep. A refusal of the note ends the run.
A `clock_step` note of an hour or more moves the earlier records' times by as much, in the archive and in what only the nodes have yet.

## Test
The tests in `prune/age.rs`, and `records_that_were_logged_under_a_slow_clock_are_as_young_as_its_step_makes_them` in `tests/audit/pruning.rs`.

## Cost
One slow clock stops a prune until it is put right. A step forward can keep older records for up to `--keep-days` longer. A plan that would delete something reads every block that has an event, and every block that has no outline.
Clocks that are put right while the nodes are stopped look like a plant that was switched off, so the time of a break adds no age (`time_in_a_break_adds_no_age`). A plant that rests for a month keeps its records a month longer.

## Attempts
Adding every later step to a record's time would stop pruning for good on a machine that boots in 1970. So a step counts only if its clock had reached the record's time.

The first fix looked for those notes only where a run's times jump. Another model stepped a clock after its stations had moved to a node with the right time, which makes no jump, and lost the segment.
