# 1701: the feed and the witness succeed without a cell that a revision has added

## Found by
A model that had written none of the product. 0.5.0 has it too.

## How it showed
With older files, both exited with 0 and kept their alerts quiet, while `log` noted the missing cell.

## Cause
The fix of bug 1368 reached only `log`.

## Fix
Both now ask their searcher for unknown cells after each round, name them, and note no success.

## Test
The case `readers_miss_an_added_cell` showed its fault before the fix.

## Cost
The witness fetches the newest revision in each round.

## Attempts
A model that tried the fix found two more such cells: one that joins the feed's hall, and one that was added and removed again. The searcher now compares halls, and reads the revision's roster too. `hall_feed_misses_a_joining_cell` and the longer first case failed before that.
