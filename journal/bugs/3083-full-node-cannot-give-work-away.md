# 3083: a full node can't give its work away

## Found by
A model that saw only 44 addresses go home in three seconds, while two nodes lost a fifth of the polls and the third stood idle.

## Cause
An address moves by plan only when its connections are quiet. A full loop defers polls, so they never were. After a second the holder gave up, and rested for ten.

## Fix
The polls of a connection that is being drained go on at once.

## Test
`full_nodes_soon_give_its_cells_back_to_one_that_was_stopped_by_plan`. With 12 cells and a stop of 3.5 s, three seeds were still uneven 8 s after the node's return, and had lost 31 to 128 writes. They were now even after 1.5 s, and lost 2 to 4.
Both figures have the [shorter probation](../a-stop-goes-cell-by-cell.md#the-way-back).
