# 179: The archive does not copy a heads file again

## Found by
A model that had written none of the product, as it tried the fixes for operators. The cause is its reading of the code,
and no second reader has checked it.

## How it showed
After a damaged `.heads` file was moved out of the archive, `qgate archive` exited with 0 and copied nothing.

## Cause
`copy_and_release` skips a segment that is present and not due for release before it looks for its heads.

## Fix
Open. The skip should also require the heads file.

## Test
None yet.

## Cost
None, since the code is unchanged.

## Attempts
None was made.
