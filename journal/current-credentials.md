# A credential that can't be shown to be current reads only the state

## Problem
A node that reached no other honoured tokens that had been revoked meanwhile, and so did one that ran a rival revision (bug 1347). A `read.token` from before version 0.6.0 lay on every node's disk, and read the whole plant (bug 1350).
Four rounds had each added one more way for a revocation to reach a node. None can reach a node that is alone.

## The rule
Anything beyond a viewer's rights needs another node's word from the last 30 s. That word is its answer to `/api/node/standing`, if this node's revision covers all that the other runs or heeds. So a rival's word doesn't count.
While a peer is connected only peers count, since a distant node that is behind would vouch for either rival.

Three things need no such word. `release` is the night shift's way out when two nodes are dead. `apply` and the fetching of revisions are what makes a node current. A node's own key reads its own cells from its own machine.

A `read.token` that bundles have held is a viewer's everywhere.

## Options
| option | why not |
| --- | --- |
| Go by the state of the peer links | A link is up between rivals too, and says nothing of what a peer only heeds. |
| Only ask every 10 s, as the node already does | After a start, or a peer's return, sound tokens would be refused for that long. So a request that finds no word asks at once, and the first good answer ends its wait. |
| Ask for every request | It would close the 30 s, but each share of a search would pay a round trip, and a search just after the loss of two nodes would fail. |
| Let `apply` lift the cap | A revoked administrator could lift it too. |
| Exempt a plant without revisions | A node can't tell that from having missed the first. |
| Refuse `release` too | A lone node would have to be switched off by hand, with all of its other cells' polls. |

## Wrong guesses
I first asked only the peers of a node's served cells. A node that shared only a removed cell with others then asked nobody, and refused its part in a move. An existing test showed that.

## Cost
The log of a lone node is read on its own machine. A request to such a node waits up to 1.5 s for its refusal. An open feed or `--follow` ends there after 30 s. A sound node makes no more requests than before.
A plant that began before 0.6.0 must replace `read.token` before its feed and its witness work again. `init --check` and `status` say so.
