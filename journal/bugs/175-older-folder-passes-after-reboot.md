# 175: after a reboot, an outdated folder passes for whole

## Found by
A model that was asked to break the first fixes.

## How it showed
A node rebooted without its disk, recovered on the empty folder, and committed writes with one peer, whose disk then died. Back on its old disk, it let the cell go on without those writes, and nothing noted a loss.

## Cause
The fix of bug 68 ordered runs by their file numbers. After a reboot an empty folder begins at 1, so the old folder seemed the newer.

## Fix
A folder lists the runs that it has been through, and is behind unless the run that last took part in the cell is among them.
[recovery.md](../recovery.md#when-the-memo-calls-a-folder-behind) has the rule.

## Test
The store's `a_folder_from_before_a_reboot_is_behind_once_another_has_taken_part`.

## Cost
The file `runs`, of up to 8 KB, is written at each start. As before, a second reboot makes the memo forget which folder was the newer.

## Attempts
Ordering runs by a clock was dropped, since it shows which began later and not which continues the other.
