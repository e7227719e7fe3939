# 276: a wireless panel that saves power loses writes with no fault

## Found by
A model that was asked to break the fix of bug 90, on real processes.

## How it showed
A panel collected its frames only at every second or third beacon, and lost 40 to 83% of its writes.

## Cause
An answer vouched only for the time of its probe, so a silence of 150 ms could pass for one of 300. And each late answer reset the count of silences.

## Fix
An answer counts from its arrival. A machine that keeps falling silent is left to the rule for long cuts.

## Test
`a_machine_that_dozes_between_its_answers_is_left_alone` in `qgate-backlog`, which was not run on the old code. The first script was seen to pass.

## Cost
A machine that sleeps for about 300 ms or more at a time can lose a write during its first three sleeps, and has no watch for short cuts afterwards.

## Attempts
None failed.
