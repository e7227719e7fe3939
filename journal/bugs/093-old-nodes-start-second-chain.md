# 93: old nodes that know of no move start a second chain

## Found by
The seeded simulator, once in 40,000 seeds. A model that had written none of the product saw that the simulator had then been changed to avoid the case.

## How it showed
A cell moves off two of its nodes, and both come back from copies that are older than the move. The third node comes back on an empty disk, with the plant's first roster.
The three form a cell, and forward a write at an index that the true chain has already used. Only one of the cell's present nodes has lost its data, so this breaks P3.

## Cause
Nothing that the three hold mentions the move. They are exactly a plant that never moved, in which two nodes have rebooted and one has a new disk, and that plant must recover by itself.

## Fix
Each node now [marks](../births.md) every move beside its key, so neither an empty nor an old data folder makes it forget.
A node on a new data folder also asks the nodes to which its plant file would move a cell, before it takes part.
Any node [goes on asking](333-replaced-node-never-learns.md) while the move is pending, which ends a second chain once the new nodes can be reached.

It is still open if all three *machines* are set back or installed afresh, and the third then has a plant file from before
the move, or can't reach the new nodes. They then hold exactly the files of a plant that never moved, which must recover by
itself. The node that stayed halts once it sees both chains.

## Test
`a_node_remembers_a_move_without_its_data_folder` and `a_node_that_is_installed_afresh_asks_the_new_nodes_of_its_cell`, in
`crates/qgate/tests/node/births.rs`, were seen to fail without the fix, and to pass with it. The simulator has no marks, so a lost disk
there is a lost machine. Its `three_old_nodes_that_know_of_no_move_start_no_second_chain` shows what is left, and is expected to fail.
A second model read the change that lets the two set-back nodes drop the cell. A node without the cell takes no write either, and the check of the third node is stricter than it was.

## Cost
While a move is pending, a start on a new folder waits up to a few seconds for each new node that is silent.

## Attempts
- The roster's list of cells that have run doesn't help. It stops three empty disks, and here two disks hold a sound start of the chain.
- Waiting for the new nodes' word would keep a cell from recovering for as long as a move is planned to nodes that don't exist yet. That was bug 74.
- The new nodes could call the old ones until they answer. That only shortens the second chain: the old nodes can't wait for a call that a plant without a move never gets.
- The old node's last word, which closed [bug 119](119-move-wedges-on-hung-disk.md), is a note on its own machine, and is set back with it. So would new keys be.

No rule can close the rest. Take a plant that never moved, in which two nodes reboot and the third is installed afresh, and give each the files that it has in this bug.
A node acts only on its files and on what it hears. With the new nodes out of reach, the three hear only each other in both plants, so they do the same in both.
The promises have the first plant go on by itself, and a controller keeps nothing that could tell the two apart. Only an operator's word before every such replacement would.
