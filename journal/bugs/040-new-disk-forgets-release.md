# 40: a node with an emptied folder forgets a release

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A cell was released, and one node then got a new disk. It served the cell's stations, took the lead, and forwarded their writes.

## Cause
A release lived only in a file of each node's data folder.

## Fix
A node's status says since when it has released the cell, and when its chain last says that a release ended. A node that recovers hears from both peers anyway. It takes up a release
that either has, unless that began before such an end. It also takes up one that both have. It keeps what it has heard in its log, until its supervisor releases the cell within a second.

A node with an empty or damaged disk passes no write to a leader before it has heard both peers, or once it has heard of a release.

## Test
In `crates/qgate/tests/node/release_order.rs`: `a_node_with_a_new_disk_learns_of_a_release_from_its_peers`, `one_peers_word_on_a_release_is_enough_even_for_a_node_that_is_killed_at_once`
and `a_peer_that_missed_the_end_of_a_release_does_not_pass_it_on`. `partial_release_lost_with_disk` in `tools/faults/cases` shows the fault on commit 373e9f8, and passes now.

## Cost
Up to 20 bytes in a status, as part of protocol 4. A node with a new disk takes no writes while it can't hear one of its peers.
The two times come from different nodes, which go by [the median of their clocks](../median-of-clocks.md), and so differ by half a second at most. If a release is ended sooner than that, a node that missed the end may pass the release on.

## Attempts
The first fix needed both peers' word, since one may only have missed the end of a release. The chain's last note is no guide either, as such a node goes on noting its release.

The second at first only kept the node from connecting to controllers. The case on real processes showed it relaying a write to the leader that had missed the release.
