# 1700: a hall's searches and feed lose a cell that is removed

## Found by
A model that had written none of the product. 0.5.0 has it too.

## How it showed
A search with a hall's token, and a new feed with `--hall`, left out all of a removed cell's writes and exited with 0. A running feed with that token failed for good. A node's own key couldn't read the cell either.

## Cause
Three places took a cell's hall from today's plant file, in which a removed cell has none.

## Fix
The roster notes each cell's last hall, and all three go by the plant's cells and the roster's removed ones. The commands name any cell that was removed before the roster noted halls.

## Test
The case `hall_readers_lose_a_removed_cell` showed its fault before the fix.

## Cost
One line in the roster for each cell. The console doesn't name a cell of unknown hall, and `state --hall` still covers only the hall's present cells.

## Attempts
The old revisions know the hall too, but a plant may have none, and a reader's machine may lack them.

A model that tried the fix found two faults, both on upgraded plants. `bundle` took a roster without halls for outdated, and a cell that the first revision removed had no hall. Halls no longer count in that check, and the nodes note them too, from whom `apply` learns them. The case `old_roster_lacks_halls` failed before that.
