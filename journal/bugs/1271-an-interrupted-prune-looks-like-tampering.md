# 1271: an interrupted `prune` made `verify` say `NOT INTACT`

## Found by
A model that had written none of the code. It stopped the command at each of its eight deletions, and one of those showed it.

## How it showed
`verify` called an outline false, and advised deleting all `.values` files. That destroyed the one at the starting point, which can't be rebuilt.

## Cause
`prune` deleted a segment's outlines before the segment. The archive then began with a segment that had no values, and `verify` took the next values for false because nothing led to them.

## Fix
A segment goes first, and its heads last. Values that can't be checked are `NOT PROVED`, and the advice spares the oldest.

## Tests
`a_run_that_is_cut_short_leaves_each_segment_whole_and_each_outline_in_reach` and `an_archive_without_its_oldest_values_is_not_called_false`.
