# 1702: `archive` succeeds without the last writes of a cell that was just removed

## Found by
A model that had written none of the product. 0.5.0 has it too.

## How it showed
Six of six runs straight after `apply` exited with 0 and lacked the last write. The manual's next step is to remove the cell's nodes.

## Cause
Only signed records are copied, and a running cell's next run would make up for that.

## Fix
The run exits with 2 while the archive lacks a removed cell's end that is under a minute old.

## Test
The case `archive_lacks_a_removed_cells_end` showed its fault before the fix.

## Cost
An end that is never signed fails no run after that minute. Failing for good would hide every other cell's trouble, with no cure.
