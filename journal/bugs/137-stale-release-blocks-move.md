# 137: a node that missed the end of a release can't take the cell again

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A node was down while a release was undone, and the cell was moved off it. A move back was refused as released, and the
undo was refused because the node had no such cell.

## Cause
Nothing but an undo removed an entry from the node's file of releases.

## Fix
A node forgets the release of a cell once its roster says that the cell has left it.

## Test
`a_node_that_missed_the_end_of_a_release_can_take_the_cell_back`, in `crates/qgate/tests/node/moves.rs`.

## Cost
None.

## Attempts
Accepting an undo for any cell would not help, since the command asks only the cell's present nodes.
