# 4400: a new cell confirmed an open upgrade

## Found by
A model that tested the first build of level 8 beside a real 0.7.0.

## How it showed
The nodes' only cell was removed and another added, and 0.7.0 then refused their folders.

## Cause
Our new rule for [a new plant](../level-8.md) looked only at the cells in the plant file.

## Fix
It now looks at every cell that the roster has ever had on the node or its peers.

## Test
`a_cell_that_takes_the_place_of_a_removed_one_leaves_the_way_back_open`
