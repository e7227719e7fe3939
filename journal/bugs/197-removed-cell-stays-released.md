# 197: a cell that is removed while released marks every later search

## Found by
A model that was asked to break the first fixes.

## How it showed
Each search of the plant, even of a time after the removal, said that writes may have passed the gate unlogged. `release --undo` could not name the cell.

## Cause
Since the fix of bug 12 the nodes run a removed cell, and they went on reminding its chain of the release.

## Fix
Once the cell has left the file, each node logs `resumed` for it, and no more reminders. It keeps the release, which holds and is logged again if the cell returns.

## Test
`a_release_ends_in_the_chain_while_its_cell_is_removed`, in the node tests.

## Cost
The node's file `released` has a second kind of line. The note needs the removed cell's quorum.

## Attempts
Forgetting the release would have been simpler, but a cell that returned would then claim addresses that its controllers may still answer for.
