# 1866: `verify --witness` passed with a file that showed nothing

## Found by
A model that had written none of the code, on real nodes.

## How it showed
A witness without its token left an empty file. With that, three rolled-back folders were plainly `Intact`.

## Cause
The check looked only for heads that contradict the copies.

## Fix
A file without heads is refused, and the verdict names each checked cell that the file lacks.

## Test
`a_cut_tail_is_exposed_by_the_heads_left_behind_or_by_a_witness`.

## Cost
A cell that is newer than the file gets that line too, so it doesn't change the exit status.
