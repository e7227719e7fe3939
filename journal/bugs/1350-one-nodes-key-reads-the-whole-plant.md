# 1350: one node's key reads the whole plant's history

## Found by
A model that had written none of the product, on commit 53f97479.

## How it showed
Whoever had any node's key could search every cell's chain through the admin ports.

## Cause
A node shares a search out among the others, and they trusted it to have checked its caller.

## Fix
It passes the caller's token on, and they check that. A key alone reads its node's own cells, and the counts of writes that each console shows. The plant's state and revisions stay readable, since every node needs them.

An upgraded node still has the `read.token` of its old bundle. The file `tokens` now lists each one that no bundle has held, and `key retire` replaces any other. So the steps for a stolen disk need no extra one.

Since 0.7.0, such a token [reads only the plant's state](../current-credentials.md) until it is replaced. So Prometheus goes on, and the feed and the witness wait for the new one.

## Test
`a_nodes_key_reads_only_its_own_cells_and_passes_a_token_on_for_the_others`, in `crates/qgate/tests/node/stolen.rs`, was seen to fail on the program of 0.5.0, and to pass with the fix. `retiring_a_key_ends_the_shared_token_that_lay_beside_it_and_no_later_one` covers the old token, and `an_upgraded_nodes_disk_reads_only_its_own_cells` was expected to fail until 0.7.0.

## Cost
A token that is entered in one node's console is seen by the nodes that it searches. A node that has yet to fetch a new token refuses its share.

## Attempts
That list was first a setting of `tokens`. A second model showed that 0.5.0 then calls the file damaged, which blocked every `apply` in the middle of an upgrade. It is now a comment. If 0.5.0 drops that, the token is only replaced once more.
No node can close the rest by itself. In one history Prometheus or the feed presents the old `read.token`, and in the other someone presents a node's copy of it. The bytes and the request are the same, and the plant file doesn't say from which hosts readers come. Only a new token tells them apart, and a person has to hand that out.
