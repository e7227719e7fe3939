# 174: one cell's recovery on an empty folder condemns the true folder in all cells

## Found by
A model that was asked to break the first fixes.

## How it showed
Two nodes of a cell started once on empty folders, where each recovered in some other cell. With the true folders back, the first cell still waited for `accept-loss`.

## Cause
The boot memo had one mark for the whole node of the last run that took part in a cell.

## Fix
It has a mark for each cell, and only the cells whose marks a folder misses count as damaged.

## Test
The store's `a_folder_is_behind_only_in_the_cells_that_took_part_on_another`.

## Cost
A second file of 128 KB beside the memo. Cells share its 8,192 slots by hash, and two that share one are condemned together, as all were before.

## Attempts
A table inside the memo would have changed its layout, and cost every node a recovery at the upgrade.
