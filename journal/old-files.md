# Finding the node that missed a change

## The problem
A model that tried 0.4.0 as a new user replaced the admin token and missed one node. That node went on obeying the old token, while `status`
exited with 0 and `doctor` said nothing. A retired key was missed as silently. One node got a list of tags with another scale, and two nodes then showed
999.9 and 199.98 for one signed record. When a whole hall missed new rules, no alert fired, because the only metric compared a node with its own peers.

The plant file's fingerprint was the only thing that anyone compared, and it covers neither keys, tokens nor tags.

## Two questions
*Does a node differ?* Each node reports four digests: plant file, keys, tokens and tags. Folding them into the fingerprint would have been less code,
but released fingerprints must not change, and the operator wants to know which part is old.

*Does it matter?* A node that lacks a new station is a warning. One that still admits a station that was shut out must fail `status`.

| option | verdict |
| --- | --- |
| Any difference fails | Every edit would fail `status` until it was handed out, and so would a monitoring host with last week's file. |
| Each report lists what the node honours | Exact, but 1,140 nodes would each send 1,140 keys, about 100 MB for one `status`. |
| Each report counts its revocations, which only grow | Small, but removing a node lowers the count, and rules have no such order. |
| Ask one node of each differing edition for the details (kept) | Exact, and costs nothing while all nodes agree. |

Hashes have no order, so a differing token doesn't say who is behind. The node's memory of the tokens that it has run with does: if ours is among
them, the node is ahead. A node that proves its key and then refuses the read token can't be asked, and counts as honouring a revoked one.

Rules are compared by what they allow. Comparing their text, as the chain's notes do, would call a renamed station or a widened range a revocation.

## The alert
Prometheus has no plant file to compare with. The majority is no guide, since most of a plant can miss a change. Each node therefore exports
when its files were written, and the alert names the nodes whose digest differs from that of the newest files. Copying old files onto a node
without their times makes it name all the others, which still calls someone to look.

## Changes of rules that never happened
A node worked out its notes from the rules that it remembered. With a new disk it remembered none, so it logged every station as gaining every right.
It could have read the earlier rules from the chain, but they may be archived, and it has yet to catch up. Now a node that remembers no
rules for a cell states the ones that it begins with, as a `started` event, and only a node that remembers others says `rules_changed`.
