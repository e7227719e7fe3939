# 135: a key folder from a backup lets a cell start a second chain

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
The key folder was restored from a backup that was older than one cell, and that cell was then given new nodes. They began
a chain of their own for the same device, and `qgate move` reported success.

## Cause
`init` took the key folder's roster for the newest, and so a cell that it lacked for a new one. It asked no node.

## Fix
Every `init` fetches the running nodes' rosters and merges them first. If no node that has another cell answers, an added
cell [waits for the word of one](../births.md), which its own nodes ask for. It goes back to its chain if there is one.
`init` also refuses any device that a running node has in another cell, and `move` refuses to go on if another node holds
a chain of the cell from the same placement.

One answer is enough only because every node gets every bundle. If none that answers was ever given the newer roster, no
trace is within reach, which is what is left of bug 15.

## Test
`a_roster_from_before_a_cell_existed_does_not_let_it_start_elsewhere` in `crates/qgate/tests/node/one_chain.rs`, and in `births.rs`
`a_cell_that_an_old_key_folder_lacks_goes_back_to_its_chain` and `a_cell_in_doubt_begins_once_an_awaited_node_knows_no_chain`.
The last two and the case `old_key_folder_starts_second_chain` were seen to fail without the fix, and to pass with it.

## Cost
`init` asks all nodes each time, which takes 1.5 s if one is silent. A cell that is added on new nodes while the whole plant
is down begins only once a node of an earlier cell runs.

## Attempts
Waiting until fewer than three nodes are silent would be a proof, since a chain needs three. But a plant that is built hall
by hall lists many nodes that don't exist yet, and could then add no cell.
