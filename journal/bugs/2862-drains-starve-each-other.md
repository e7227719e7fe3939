# 2862: after a cut, thousands of connections kept each other from proving their age

## Found by
The case `idle_connections_take_the_loop`, which failed in two runs of the whole suite. Beside copies of itself it failed 19 times in 20, and 4 in 5 on the code of the day before.

## How it showed
A host with 2,000 connections was cut off for a second. Its node then sent 70,000 probes a second with a full loop, for as long as we watched, and dropped that host's writes as `late`.

## Cause
The probes that a cut has lost are forgotten only after a run of answers that has come quickly, which allows about 4 ms for each look. With 1,360 connections draining in turn, each look came some 20 ms after the last.
So we infer that no run was ever quick, and that each answer drew another probe. The fix's effect fits that.

## Fix
While a loop can't keep up with its looks, it serves the draining connections from the lowest id up, after all others. A few at a time then finish, and the loop was at rest again within 1.2 s in three runs of three.

We could have let a quick run allow for the loop's own lateness instead. But that changes how writes are dated, whereas the order of looks can't make a write seem younger.

## Test
That case, unchanged.

## A share for the drains
A second reader pointed out that the drains had no share of their own. While 32 other looks were due in every turn, none was served. `a_draining_connection_gets_its_looks_although_others_are_always_due` shows that, with no look in 20 turns. They now get the first 4 of each turn's 32.
We didn't stage it on real nodes, where it takes a loop at its budget for probes with turns of 2 ms.
