# 10: `init --forget` gives a cell two chains, or none

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A cell that had never run was rearranged with `--forget`. Nodes that had seen the first plan kept it. They started a
chain of their own beside the new nodes, or waited for ever for a node that never came.

## Cause
Two placements that have never moved tie when rosters merge, and a node's own won. Nothing recorded the forgetting.

## Fix
The roster keeps the time at which each cell was forgotten, and a later time voids what a node knows of the cell. A
running node closes the cell before it opens it with other members. `init` refuses to forget a cell that the roster or
any node knows to have run, or two of whose nodes can't be asked.

## Test
`nodes_follow_a_cell_that_is_forgotten_and_planned_anew`, in `crates/qgate/tests/node/one_chain.rs`.
What is left is shown by `forgotten_cell_starts_second_chain` in `tools/faults/cases`, as a known issue.

## Cost
`--forget` needs two of the cell's machines to answer or to refuse the connection.

## Attempts
A count in place of the time would restart in a key folder whose roster was made afresh. Requiring the old nodes to
answer would rule out the ordinary case, in which they have never been started.
