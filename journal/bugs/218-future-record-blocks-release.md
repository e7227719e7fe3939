# 218: One record from the future stops `--keep-days`

## Found by
A model that had written none of the product, as it tried the operator's tools on commit 373e9f8.

## How it showed
A node ran for 3 s with its clock a year ahead. `qgate archive` then released neither that segment nor any later one, on any node, and would not have
for a year.

## Cause
A segment's age was that of its latest time, however false.

## Fix
A block with a time in the future is dated by the next block that has none, which was logged after it. If there is none yet, the segment stays.

## Test
`a_record_from_the_future_keeps_its_segment_only_until_later_ones_are_old` failed without the fix, and passes with it. The finder's script passes.

## Cost
A false time that has since passed still counts, so it can delay a release by up to `--keep-days`.

## Attempts
Leaving such blocks out would release a segment early if they were its last, and all of history if the archiver's own clock were behind.
