# A resend ran twice in four further cases

## Found by
Models that tested 49e09ef on real processes.

## How it showed
The resend was second in a pipeline whose first found no leader, or came after 12 s, or followed a restart of all three nodes, or its original's answer was too long for the boot memo.

## Cause
A connection remembered one frame that it had been unable to screen, and then stopped screening. The window was 10 s. The list of unreported writes lived only in memory. A write with no known answer counted as no original.

## Fix
A connection remembers up to 64 such frames, and goes on screening if they turn out to be repeats. The window is a minute. Each node keeps the list in its log. A resend that has no answer to get is dropped in silence.

## Test
`pipeline_of_resends_is_known_though_its_first_found_no_leader`, `resend_after_a_long_timeout_is_carried_out_once`, `resend_is_carried_out_once_though_all_three_nodes_have_restarted` and `repeat_of_a_write_in_doubt_gets_silence`.

## Cost
The data folder's format becomes 4. A resend whose long answer was lost gets silence.

## Attempts
Any window has an end, and a resend after a minute still runs again. So does one after all three nodes stop within about a third of a second, before the list is on a disk.
