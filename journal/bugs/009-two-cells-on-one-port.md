# 9: a move or a reload puts two cells on one port

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A file sent a cell to other nodes, and gave its port to another cell on the old ones. With one event loop all three
nodes exited and could not start. With two, about half of the connections reached the other cell's device.

## Cause
Ports were checked for the nodes that the file names, and the roster then put the cell back where it was. The
supervisor handed the one socket to both controllers, and a move's rehearsal took that socket for its own.

## Fix
`Roster::admit` checks the plant again once its cells are placed, for `init` and for each node. A move checks the new
node's cells together with the one that is to come. The supervisor also refuses to give out one socket twice.

## Test
`a_cell_that_awaits_its_move_keeps_its_ports`, in `crates/qgate/tests/node/one_chain.rs`.

## Cost
Two cells on one port can't change places in one edit. One needs another port, or a third set of nodes, first.

## Attempts
A node checks only its own cells. Its roster can be old for the others, and a clash that it imagined there would have
kept it from starting.
