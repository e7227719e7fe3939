# Record format 5, and where the salts of a proof come from

## Problem
Several features each needed new records: repeats judged from the chain, certificates, revisions, named operators, lots, passed connections and watched values. Each format costs every verifier a change, so all got one.

A proof must also show one write and its outcome alone. An outcomes record speaks of many writes. And a body is easy to guess, so whoever holds a neighbour's hash in a tree, or the link before it, can test guesses.

## What a leaf is
A leaf is a record, except that an outcomes record has one for each thing that it says of one write. That leaf's body is an outcomes record with only that statement, so a verifier needs no second parser.
Its hash is `SHA-256(0 ‖ salt ‖ u64 index ‖ body)`. A record for each outcome would have done too, but would nearly double the records of a flood, which now has 1.05 for each write.

## Where salts come from
Only the last was built. The costs of the others follow from their sizes.

| option | sealed bytes a write | who can test a guess at a neighbour |
| --- | --- | --- |
| 16 random bytes in each write and each outcome | 32 more, on 4.7 | Nobody |
| A hash of the record's link | 0 | Whoever has the link before it, which each line of `qgate log` prints |
| A hash of a secret in the `term` record | 0 | Whoever has any export with that record, for as long as the term lasts |
| A hash of a pool of every term's secret and every link so far | 0 | Only someone who has had the whole chain up to that neighbour |

We began with the third, until we saw that a cell's first export would give away a term of months. No secret in the chain can do better than the fourth, since the holder of the whole chain has all its secrets.

Each `term` record has a seed of 32 bytes. The logic has no randomness, so the node gives its engine one secret, and the seed is a hash of that, the cell and the term.
The pool starts as zeros at the chain's first record of format 5. A seed makes it `SHA-256(pool ‖ seed)`, and each record's link is then XORed into it, which costs no hash.
Leaf `k` of a record has the salt `SHA-256("qgate salt 1" ‖ pool ‖ u32 k)`. The summary holds the pool, so each segment starts with it and a pruned archive still has it.

[proof-of-one-record.md](proof-of-one-record.md) has the tree, and the salts of older formats, which have no pool.

## A write's session, and receipts
A session's number, an ordinal and a style take 9 bytes. In history the number and the style belong to the flow, and an ordinal that has risen with the transaction id is stored as 0.

Receipts share the outcomes record, since a record of their own would cost a link and a check byte. One for each write would take 9 bytes, so each has a mask for the next 32 indexes, in 13.
Ranges of a node's sequence numbers would be smaller still, but every reader would need a map from those to indexes.

| bytes a write beyond its PDU | format 4 | format 5 |
| --- | --- | --- |
| Bodies, by `cargo bench -p qgate-history` | 56.1 | 67.6 |
| Sealed blocks, by the same | 4.7 | 5.3 |
| Bodies on real nodes, in two runs of 90,000 writes | 54.1, 54.0 | 65.1, 65.3 |

Between the three nodes, a write's budget rose from 330 bytes to 357. It takes 353.5 with sessions, and 355.7 with receipts too.

The benchmark used to give most outcomes a record each, and so said 6.2. It now batches them as nodes do. The history folders of those real runs were too small to compare: tails and padding moved them between 32 and 36 bytes a write.

## What went wrong
Blocks with the new columns got a frame kind of their own, and the tail's reader had a second list of block kinds. Every tail read as corrupt once its chain had passed 4,096 records.
The property tests covered blocks alone, and the tests of tails used synthetic records of format 1. The black-box check found it.

The seed first followed the leader's name. The black-box check takes a term's last byte for that name, so the seed moved ahead of it and the check stayed as it was.
