# 4403: nodes of 0.7.0 restored only the start of a raised archive

## Found by
A model that tested the first build of level 8 beside a real 0.7.0.

## How it showed
`accept-loss` exited with 0, and the cell had about 4,000 of 18,432 archived writes.

## Cause
0.7.0 takes newer blocks for damage, and adopts what lies before them.

## Fix
0.7.0 can't change. So where all three disks are lost, the new `accept-loss` refuses nodes of an earlier level. A plant that has never been upgraded uses its own program for that.

## Test
`a_restore_on_the_earlier_program_is_not_accepted_by_the_new_one`
