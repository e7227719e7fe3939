# 212: a restore into a folder that had once been started was ignored

## Found by
A model that had written none of the product, on commit 373e9f8.

## How it showed
Three nodes started on new disks, and were stopped. The archive was copied in, and a loss accepted. The cell began a chain at record 0, and nothing said so.

## Cause
A history took an archive's files only if it had no tail, and the first start had written an empty one.

## Fix
A tail without records gives way to a part or a file of heads, which only a restore can have put beside it.

## Test
The history's `a_restore_is_taken_by_a_folder_that_has_been_opened_before`, which fails without the fix.

## Cost
None.

## Attempts
A segment alone is no sign of a restore, since a crash can leave the first block beside an empty tail.
