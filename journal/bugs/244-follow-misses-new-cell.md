# 244: `log --follow` is silent about a cell that is added meanwhile

## Found by
A model that had written none of the product, as it tried the clients and connectors on commit 373e9f8.

## How it showed
It went on showing the old cell's writes, and never showed or mentioned the new one's.

## Cause
The plant file was read once.

## Fix
It reads the file each second, and gives a note for each cell that it doesn't follow, as it does for anything else that its lines lack.

## Test
The case `follow_misses_new_cell` failed without the fix, and passes with it. The finder's script passes.

## Cost
The search must be started again to include the cell.

## Attempts
Taking the cell in at once would end the search with an error whenever the file is edited before the nodes reload, since none of them would answer for
it.
