# 2460: a leader forgot a settled write too soon

## Found by
A model that [ran the old indexes of repeats beside the new one](../one-index-of-repeats.md).

## How it showed
The two gave the same verdicts while neither forgot anything. Once both did, 170 of 7 million verdicts differed, in both directions. No checker failed.

## Cause
A settled write was kept for one deadline after its arrival, and then until the next compaction. But it holds back writes that came after it: those that came before it was logged, and those that are pipelined within 100 ms behind a repeat.
Such a write could still be within its own deadline, so its verdict depended on when the list was compacted.

## Fix
A settled write is kept until the last write that it can hold back has expired.

## Test
`a_dropped_repeat_is_remembered_while_a_write_can_be_pipelined_behind_it` and `a_settled_write_is_remembered_while_one_that_came_before_it_was_logged_can_run` in the crate `repeats` fail without the fix. We didn't stage it on real nodes.

## Cost
A leader keeps each write for as much longer as it took to be logged, and a dropped repeat under a fixed id for 100 ms more.
