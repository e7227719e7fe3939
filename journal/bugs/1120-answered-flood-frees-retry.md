# 1120: a flood of answered writes made a `run_once` retry run again

## Found by
A model that tested commit 093ef182 on real processes, and had written none of it.

## How it showed
One command went unanswered. A neighbouring controller with `deadline_ms = 10000` then answered 40,000 writes in 2 s, and the command's retry ran. It took no fault, and showed in 3 of 3 runs.

## Cause
A leader keeps settled writes for the cell's longest deadline, because a retry can outrun its original. They counted towards the bound of 32,768 unsettled writes, and the oldest was cut whatever its fate.

## Fix
Only unsettled writes count towards the bound, and only they are cut by it. A settled one goes by its age alone, and at once if it never ran. The chain's summary keeps no settled writes, so what the nodes store is unchanged.

## Test
`answered_flood_frees_retry` in `tools/faults/cases`, and `no_flood_of_settled_writes_makes_it_forget_one_that_is_needed`.

## Cost
A leader holds about 100 bytes for each write that ran within the cell's longest deadline, which is 10 MB at 10,000 writes a second and 10 s. Each `run_once` write is compared with them all. These figures are worked out, not measured.

## Attempts
Cutting the settled writes first would have kept the old bound on memory. But it only moves the fault: the same flood then evicts a settled retry, and its held-up original runs. The unit test has that case too.
