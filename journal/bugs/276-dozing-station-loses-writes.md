# 276: a wireless panel that saves power loses writes with no fault

## Found by
A model that was asked to break the fix of bug 90, on real processes.

## How it showed
A panel collected its frames only at every second or third beacon, and lost 40 to 83% of its writes.

## Cause
An answer vouched only for the time of its probe, so a silence of 150 ms could pass for one of 300. And each late answer reset the count of silences.

## Fix
An answer counts from its arrival. A machine whose answers are all late, and not lost, is left to the rule for long cuts from its first sleep on, as [bug 321](321-dozing-station-that-reconnects.md) describes.

That first sleep is still open, if it lasts 300 ms and the machine has answered promptly before. A write that comes at its end looks just like one that a stalled uplink has kept: both follow a silence, and come together with the late answers.
Only the timestamps of single segments could tell them apart. Many stations send none, and the kernel doesn't report them.

## Test
`a_machine_that_dozes_between_its_answers_is_left_alone` and `late_answers_excuse_the_next_silence_and_lost_ones_do_not` in `qgate-backlog`. `the_first_sleep_of_a_machine_that_has_been_prompt_costs_no_write` is expected to fail.

## Cost
A machine that dozes has no watch for short cuts.

## Attempts
None failed.
