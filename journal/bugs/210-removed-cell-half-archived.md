# 210: The archiver leaves out a removed cell's newest segment

## Found by
A model that had written none of the product, as it tried the operator's tools on commit 373e9f8.

## How it showed
The manual says to archive a removed cell before its nodes are retired. For a cell of over one segment, six runs exited with 0 and copied nothing of
the newest.

## Cause
A growing segment is copied in parts only once it is 12 hours old, because a busy cell soon fills it. A removed cell never does.

## Fix
The newest segment of a cell that the plant file doesn't list is copied at once.

## Test
`the_newest_segment_of_a_removed_cell_is_archived_however_young` failed without the fix, and passes with it. The finder's script passes.

## Cost
None.

## Attempts
The first one worked.
