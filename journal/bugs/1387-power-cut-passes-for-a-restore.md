# 1387: a power cut on btrfs, or one slow flush, passes for a restore

## Found by
A model that had written none of the product, with real nodes on loop mounts.

## How it showed
Two survivors of a power cut didn't go on after `restart_with_two_after_s`, and `status` said that their files had been changed.

## Cause
A log file counted as changed by another hand if its change time was over a second later than the stamp's making. The node's own renames come later than that after a slow flush. btrfs makes the latest renames again when it is mounted.

## Fix
A rename also dates its folder, so a change time is now held against the time at which `log` was last modified. Only the checkpoint and the file in which the log ends are judged, since spares hold nothing that a restore could set back.

## Test
The store's `a_late_rename_is_no_restore`. `a_restore_into_the_same_files_shows_by_their_change_times` no longer demands an alarm for a stamp that was rewritten with the same bytes. The stamp's own contents now show a log that was set back (bug 1325).

## Cost
None.

## Attempts
Judging only the files that hold batches was the finder's proposal. By reasoning that is too little: a busy node writes to a spare within seconds of renaming it.
