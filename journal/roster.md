# One chain for each cell, whatever is done to the plant file

## Problem
Commit 36dc325 took a cell's members from the plant file alone. Give a running cell three new node names, run `init` and start them, and two
chains forwarded to one controller, while `status` exited with 0. One changed name was accepted at a restart, which mixes two memberships.
The same fault has other forms: a renamed cell, a controller moved between cells, and the old names on three new machines.

New nodes on empty disks can't tell a new cell from one that runs elsewhere. Something outside the plant file has to remember.

## Options
| option | why not, or why |
| --- | --- |
| The chain names its members | Right for the nodes that hold the chain, and `qgate move` uses it. New nodes have no chain. |
| A new cell first asks every node of the plant | The old nodes may have left the file, and a silent node would stop every new cell. |
| A cell starts only on an operator's command | The interface promises that `qgate run` alone starts a new plant. |
| `init` refuses any change of members | A move needs keys for its new nodes, and starts from the very same edit. |
| A roster in the key folder alone | An edit that needs no new key needn't pass through `init`. |
| A roster in the key folder and in every data folder (kept) | A new name must pass through `init`, and a known one has a data folder. |

## The rule
The plant file says where a cell should be, and the roster says where it is. A node runs each cell on the roster's members. If the file names
others, the cell stays and a move is pending. If the file no longer lists a member, it is refused.

Each node remembers the whole plant, not just its own cells, so it also refuses a cell that is pushed onto it. Two rosters merge cell by cell:
the one with the later `Members` record wins, and on a tie the node's own. So making the key folder's roster afresh changes no running node.
Only a cell that has never run yields, to [better evidence](births.md) or to `init --forget`. The plant is checked again once its cells are placed.

A device belongs to one cell until a plant file without it has been seen. A node that was switched off for that step would refuse the next file
for ever, so for devices the key folder's roster wins if its revision is higher. `init` passes a device on only if all the old cell's nodes say that they lack it.

A cell that leaves the file stays in the roster, and its nodes go on running it without controllers. So it needs no steps of its own to be drained,
signed, repaired or copied to a new disk. [Another rule](births.md) says when a cell may begin its chain.

## The holes that the first draft left
- The released manual copies `plant.id`, `*.pub` and `*.sha256`, so a script written from it leaves the roster behind. A roster can't be required
  of everyone, and no file that those patterns match can carry it: released nodes parse them all strictly. The secret of an *added* node is sure to
  reach it, so a line before its PEM text says that it needs the roster.
- A released key folder has no roster, and the first `init` would have believed whatever file it was given. It now refuses one that adds nodes
  while it idles others, or that takes a cell from a node which says that it runs it.
- A released data folder has none either, but its newest signed heads name the members.
- Three new machines under the old names change no member. A node on a new folder therefore connects to its former addresses, and refuses to
  start if something there proves its key. The first try used the peer configuration, which never trusts the node's own key, and so never refused.

Nothing can stop a second plant, with its own key folder, from naming the same controller. That takes the firewall that commissioning asks for.
