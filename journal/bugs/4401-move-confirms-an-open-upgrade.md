# 4401: a move confirmed a node of another hall's open upgrade

## Found by
A model that tested the first build of level 8 beside a real 0.7.0.

## How it showed
After its next restart that node refused its old peers, and one fault then stopped their cell.

## Cause
A node that gets a raised chain confirms itself, and `move` never looked at levels.

## Fix
`move` refuses a node that has other cells and is confirmed below the cell's level.

## Test
`a_raised_cell_does_not_move_to_a_node_of_an_open_upgrade`
