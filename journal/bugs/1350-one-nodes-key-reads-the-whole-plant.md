# 1350: one node's key reads the whole plant's history

## Found by
A model that had written none of the product, on commit 53f97479.

## How it showed
Whoever had any node's key could search every cell's chain through the admin ports.

## Cause
A node shares a search out among the others, and they trusted it to have checked its caller.

## Fix
It passes the caller's token on, and they check that. A key alone reads its node's own cells, and the counts of writes that each console shows. The plant's state and revisions stay readable, since every node needs them.

## Test
`a_nodes_key_reads_only_its_own_cells_and_passes_a_token_on_for_the_others`, in `crates/qgate/tests/node/stolen.rs`, was seen to fail on the program of 0.5.0, and to pass with the fix.

## Cost
A token that is entered in one node's console is seen by the nodes that it searches. A node that has yet to fetch a new token refuses its share.
