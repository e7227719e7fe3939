# 93: old nodes that know of no move start a second chain

## Found by
The seeded simulator, once in 40,000 seeds. A model that had written none of the product saw that the simulator had then been changed to avoid the case.

## How it showed
A cell moves off two of its nodes, and both come back from copies that are older than the move. The third node comes back on an empty disk, with the plant's first roster.
The three form a cell, and forward a write at an index that the true chain has already used. Only one of the cell's present nodes has lost its data, so this breaks P3.

## Cause
Nothing that the three hold mentions the move. They are exactly a plant that never moved, in which two nodes have rebooted and one has a new disk, and that plant must recover by itself.

## Fix
Not fixed. The node that stayed halts once it sees both chains, which is too late for the writes in between.
If it still has its disk, it tells the old nodes of the move. The roster that the manual says to hand out after a move prevents the case too.

## Test
The simulator's `three_old_nodes_that_know_of_no_move_start_no_second_chain` is expected to fail, and `two_old_nodes_that_know_of_no_move_start_no_second_chain` is its control.
Random runs again let a replaced machine run on after it has lost its data. The case has not been staged on real processes.

## Cost
None.

## Attempts
- The roster's list of cells that have run doesn't help. It stops three empty disks, and here two disks hold a sound start of the chain. The simulator doesn't model that list.
- While the new nodes are out of reach, no rule can help, unless every new disk waits for an operator. The script fails in the same way with the new nodes stopped.
- Not built: a node on an empty disk whose plant file names other nodes than its roster could wait for their word. That would leave only the case in which the plant file is as old as the roster.
