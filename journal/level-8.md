# Level 8, and where a new plant begins

## Problem
9187eef8 was released as 0.7.0, but the work after it had gone on as if level 7 were still open. It had added a field to `RelayedPoll` and to `Message::Parked`, and the topic `taken_over`, all under level 7. A node of that build and one of 0.7.0 would have refused each other's packets at the first relayed poll. The frozen examples hadn't caught it, since they were frozen after those changes.

A second problem came with the first real level. Every chain began at the lower level and every folder was unconfirmed, so a plant that had never seen 0.7.0 would have run without level 8's fixes until somebody ran `upgrade --confirm`.

## What we did
- The examples of level 7 are those of 9187eef8 again. The two fields became messages of their own, which go only to a peer of level 8, and `Message::level` states that once. Below level 8 a `taken_over` note is a `recovered` one, as in 0.7.0.
- A node confirms itself if its roster and the administrator's consent say that its cells are new, and no cell of its peers has run. A chain begins at the level that all three have confirmed, so a new plant has no `upgraded` note.
- An export states its chain's level, so 0.7.0 can check a cell's exports until the upgrade is confirmed.
- The made-up next level is gone. A test build now acts as the *earlier* program, so the tests of upgrades cover the bytes that we really ship.

## Options for a new plant
| option | why not |
| --- | --- |
| Confirm any node with an empty folder | A node on a new disk in an open upgrade would refuse its old peers. |
| Confirm when the roster says "new" | A bundle from before the first run says so too. The consent is what tells them apart. |
| The first leader begins at level 8 if all three speak it | It would confirm peers that have other cells with old nodes. |
| Confirm on the consent alone | The consent reaches the nodes one by one, and the chain can begin before the last has it. So a node of a new hall also follows a confirmed peer. |

## What this doesn't prove
Acting as the earlier program changes only which bytes pass. The rules are today's, so a mixed cell must also be tried with a real build of 0.7.0.
