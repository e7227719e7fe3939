# 4385: a dead unit that was read at ever new addresses was never skipped

## Found by
A model that reviewed the fix of 4043, on real processes. No release had the bug.

## How it showed
A historian read a dead unit's log at the next address each time. That held the line 28 times in 10 s, and cost a live unit 30 of 40 writes. 0.7.0 lost 2.

## Cause
Once a unit had answered any poll, no other poll's failure counted against it, however many there were.

## Fix
From the third poll that begins to fail with no answer of that unit between, the line backs off from the polls that the unit has never answered. The others still pass, and one answer ends the back-off.
To count any three different failures would have brought 4043 back for a screen with three blocks that the unit lacks.

## Test
`reads_of_ever_new_registers_that_fail_are_skipped_and_shut_out_no_usual_poll` in the line's model.

## Cost
Such a unit holds the line two or three times more than on 0.7.0 before it is skipped.
If a live unit fails three new polls and gets none of its usual ones, a new sound poll waits for its turn to try.
