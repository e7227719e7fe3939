# 4401: a move confirmed a node of another hall's open upgrade

## Found by
A model that tested the first build of level 8 beside a real 0.7.0.

## How it showed
After its next restart that node refused its old peers, and one fault then stopped their cell.

## Cause
A node that gets a raised chain confirms itself, and `move` never looked at levels.

## Fix
`move` refuses a node that has other cells and is confirmed below the cell's level. A second model then found the mirror image, so it also refuses a node that is confirmed above it.

## Test
`no_cell_moves_between_a_confirmed_hall_and_an_open_upgrade`
