# A resend's next try ran the command again

## Found by
A model that tested 49e09ef on real processes.

## How it showed
The leader was paused for 700 ms under a write. The resend timed out, the station tried it again on the same connection, and the command ran twice.

## Cause
A write in doubt counted as no original, so the first resend was taken for a new command, and its connection was no longer screened.

## Fix
The repeat of a lost node's write never runs, unless that write was dropped. It waits for the answer, and is otherwise dropped as `duplicate`. A connection remembers its frames that got no answer, and screens their next tries. A node that wakes to find its station gone withholds the answer, and tells its peers that it is owed.

## Test
`each_try_on_one_connection_is_known_until_the_answer_has_come`, `repeat_of_a_write_in_doubt_gets_silence` and `resend_gets_the_amended_answer_unless_the_old_connection_has_had_it`. The last two replace tests that asserted the old rule.

## Cost
If the write in doubt never ran, its station can't get the same frame through for a minute. A new id passes at once.

## Attempts
None failed.
