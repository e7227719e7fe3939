# 228: The archiver doesn't notice a missing segment

## Found by
A model that had written none of the product, as it tried the operator's tools on commit 373e9f8.

## How it showed
A released segment was taken out of the middle of the archive, as the manual's step for a bad file does. Every node's `qgate archive` exited with 0,
though that had been the only copy.

## Cause
The check of the archive went through the files that were there.

## Fix
It also looks for a gap between them that the node can no longer fill, and exits with 1.

## Test
`a_released_segment_that_is_missing_from_the_middle_of_the_archive_is_reported` failed without the fix, and passes with it. The finder's script
passes.

## Cost
None.

## Attempts
A missing beginning is not reported, since an operator may have thinned out the archive on purpose. `verify` says so.
