# 68: a run on an empty folder, or by hand, condemns sound disks

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
Two nodes ran once on empty folders, or by hand with another memo. Back on their own folders they called those damaged, and only `accept-loss` was left.

## Cause
The boot memo took any run but the last that it had seen for an older one.

## Fix
A folder is behind only if it is older than the last run in which the node took part in a cell. Any other unknown folder just recovers.
[recovery.md](../recovery.md#when-the-memo-calls-a-folder-behind) has the rule.

## Test
The store's `runs_on_an_empty_folder_condemn_the_true_one_only_if_they_took_part`, `a_folder_that_has_since_run_with_another_memo_is_not_behind`
and `a_copy_from_before_a_restart_is_known_to_be_behind`.

## Cost
Three spare words of the memo, whose layout is unchanged.

## Attempts
`running_on_another_folder_ends_the_word_for_the_first` demanded damage after runs that promised nothing, which is the bug. Its runs now record a recovery, and its assertions are unchanged.
