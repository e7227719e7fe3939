# 4341: a cell's move can drop a write that meets the leaving node

It is open, and no fix has been tried.

## Found by
A model that ran the tests of 0.6.0 on 0.7.0, in [bug 4004](4004-loosened-tests.md).

## What is known
In the simulator, three moves of a loaded cell lost one write in 7 of 200 seeds. Each came to the own address of the node that was leaving, and is logged as dropped. The test once allowed none, and passed by its eight seeds.

## Test
`cell_moves_to_three_new_nodes_and_loses_no_write_that_a_node_took` searches 400 seeds, and is expected to fail.
