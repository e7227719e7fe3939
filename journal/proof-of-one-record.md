# A proof of one record

## Problem
An export of one record had 1,646 writes in a quiet cell and 10,801 in a busy one, with the next lot's recipe. A hash chain can't do better, since it takes every body to get from a record to a signed head.
[record-format-5.md](record-format-5.md) settled the leaves and their salts. What remained was which tree they go into, and when it is signed.

## Options
Only the last was built. The costs of the others are counted and not measured.

| option | cost to a node that is never asked | needs to make a proof | against it |
| --- | --- | --- | --- |
| One tree of the whole chain, with its root in each head | A salt, a leaf and a parent for each of a write, its outcome and its receipt: 9 hashes a write, where the chain takes 1.05 | Any copy | An upgrade must hash all history. Subtrees must be stored, repaired and archived. |
| A tree for each block, signed in the background and stored | The same hashes, and an exchange of signatures | Any copy | A quiet cell's last block stays open for days. Segments that are already archived get none. |
| A tree of the record's block, signed on request | None | Two running nodes | Nodes must first agree where an open block ends, and a later outcome needs a second tree. |
| A tree of the records that speak of the write, signed on request | None | Two running nodes | See below. |

A node's CPU in a flood is what the product lacks most, and proofs are rare, so we sign on request. The last tree depends only on committed records about one write, so two nodes reach the same root without talking, however far each has got.
If an outcome commits between their answers, the roots differ, and the third node decides.

We gave up two things. An archive alone makes no proof, so the nodes must still exist. And a witness has never seen the root, so two nodes' keys can forge a proof of any age without a trace. The first option would mend both.

Signing on request also makes the tree nearly needless, since the nodes could sign the shown bodies alone. It adds only that they commit to the whole of those records, and that the leaves and paths are those that a stored tree would use.

## What inclusion doesn't prove
A signature over the root alone would let the holder delete a leaf, and so hide that a write was late, or turn a settled write back into a doubt. The signed hash therefore covers the places of the shown leaves.

A node must not sign whatever it reads. All three read one archive, so whoever could change it would get two signatures without any key. Each record is therefore held against two nodes' heads first.
Later outcomes are found by the blocks' scopes, which only `verify` checks. So a changed archive can't add a record to a proof, but it could hide an amendment in a later block.

JSON has many spellings of one value, such as hex in capitals, and room for fields that nobody signed. Both verifiers take only one spelling.

A signature names its key. The first version didn't, and so called a sound proof NOT INTACT for anyone whose key folder was older than a node's key. Now a signature that doesn't fit its own key is a contradiction, and a key that the folder lacks is only NOT PROVED. That costs 146 bytes, which the sizes below don't include.

## Older formats
Records before format 5 have no pool of salts. A record's own link would be a poor one, since `qgate log` prints the link before it. The XOR of all links since the segment's start stands in.
It is weak for the first few records of a segment, against someone who has the link before them.

## Figures
`examples/synthesize.rs` filled one cell, whose records are of the older formats. Three release nodes without LTO ran on loopback, with data in memory, at idle priority on 8 shared cores. Each time is one run of the whole command.

| records in the chain | near a segment's start | near its end | the same, from an archive's folder |
| --- | --- | --- | --- |
| 43.8 million | 0.13 s | 0.51 to 0.65 s | 0.70 s |
| 240.1 million | 0.13 to 0.20 s | 0.59 to 0.66 s | Not tried |

Those proofs had 1,036 to 1,210 bytes. Nearly all the time goes into rehashing the segment up to the record, for its salts. A pool for each block would end that, but isn't worth a new file.
