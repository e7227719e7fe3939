# 10: `init --forget` gives a cell two chains, or none

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A cell that had never run was rearranged with `--forget`. Nodes that had seen the first plan kept it. They started a
chain of their own beside the new nodes, or waited for ever for a node that never came.

## Cause
Two placements that have never moved tie when rosters merge, and a node's own won. Nothing recorded the forgetting. Later,
nodes that were merely stopped passed for nodes that had never run.

## Fix
The roster keeps the time at which each cell was forgotten, and a later time voids what a node knows of the cell, unless
that node knows it to have run. A running node closes the cell before it opens it with other members. `init` refuses to
forget a cell that is known to have run, or two of whose nodes can't be asked. If all are stopped, the new nodes
[wait for the word of one](../births.md), and the cell goes back to its chain if there is one.

Nobody can ask nodes that have all been taken out of the file. That is what is left of bug 15, and the new chain then
notes that it began after `--forget`.

## Test
`nodes_follow_a_cell_that_is_forgotten_and_planned_anew` in `crates/qgate/tests/node/one_chain.rs`, and in `births.rs`
`a_cell_that_was_wrongly_forgotten_goes_back_to_its_chain` and `forgetting_a_cell_again_settles_no_doubt_but_accepting_a_loss_does`.
The last two and the case `forgotten_cell_starts_second_chain` were seen to fail without the fix, and to pass with it.

## Cost
`--forget` needs two of the cell's machines to answer or to refuse the connection. If the file still lists an old node, the
cell begins only once one has been started, or with `accept-loss`.

## Attempts
A count in place of the time would restart in a key folder whose roster was made afresh. Having `init` require the old nodes
to answer would rule out the ordinary case, in which they have never been started.
