# 179: The archive does not copy a heads file again

## Found by
A model that had written none of the product, as it tried the fixes for operators.

## How it showed
After a damaged `.heads` file was moved out of the archive, `qgate archive` exited with 0 and copied nothing.

## Cause
`copy_and_release` skipped a segment that was present and not due for release before it looked for its heads.

## Fix
It skips a segment only if both of its files are there.

## Test
The end of `archived_files_are_read_again_and_never_replaced` failed without the fix, and passes with it.

## Cost
None.

## Attempts
The first one worked.
