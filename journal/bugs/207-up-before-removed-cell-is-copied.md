# 207: A node counts as up while it still copies a removed cell

## Found by
A model that had written none of the product, as it tried the operator's tools on commit 373e9f8.

## How it showed
Each of three nodes got a new disk in turn, and the operator waited for `up` as the manual says. That came after 1 to 3 s, with none of a removed
cell's 1.28 million records copied. In the end no node had the whole chain, and `status` listed no problem.

## Cause
Since removed cells stay on their nodes, a node's state and its problems still looked only at the cells in the plant file. A removed cell's recovery,
halt and damage were never shown.

## Fix
A removed cell of which some node has a record counts like any other, for the node's state and for the problems of its replicas.

## Test
`a_node_is_not_up_while_it_copies_a_removed_cell_that_has_a_chain` failed without the fix, and passes with it. The finder's script passes.

## Cost
None.

## Attempts
Counting every removed cell would have left nodes `recovering` for good, since one that never had a record is never started.
