# 1501: a skipped row or a bit lifts another row's limit

## Found by
A model that had written none of the product, on the released program.

## How it showed
One cell's row for the block 40 to 59, which is skipped, let 999.9 pass the general `Max` of 220 at 40. A row for one bit did the same. `qgate tags` still printed the limit.

## Cause
A specific row takes a general one's place, limit and all, even if it is of a kind that can't state one.

## Fix
Such a list is refused, and so is one that lifts a station's limit on the tag in that way.

## Test
The cases `cell_row_lifts_a_limit` and `bit_row_lifts_a_limit`.

## Cost
A plant that means to exempt one cell must give the limited row its cells.

## Attempts
Keeping the general limit in force was weighed. The row says that those registers hold something else in that cell, so it would drop sound writes.
