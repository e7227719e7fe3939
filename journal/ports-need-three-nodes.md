# A port gets a new meaning only when all three nodes have it

## Problem
A node that is alone goes on serving polls, so that screens stay lit when two nodes die. If a revision had meanwhile given its port to another device, it answered from the wrong one
([bug 1339](bugs/1339-stale-node-serves-the-wrong-device.md)). A cable has no such fault. Version 0.6.0 had `apply` guess what a silent node ran, and whether it was stopped. A testing model got past that in four ways, and `--force` was a fifth.

## The rule
A *meaning* is a port's number, at the nodes' own addresses or at a floating one, with the address of its device. Three checks keep a node from ever holding an old one.

- **`apply`** refuses a new meaning unless each node of that cell has rehearsed the revision. `--force` changes nothing there. A meaning is new if neither the cell's chain nor any of its nodes that answers has it. If none answers, the key folder's newest revisions count.
- **The leader** logs such a revision only once all three say that they run it. Polls and writes go by the chain's revision, so a node that fails after its rehearsal costs time and no wrong answer.
- **A node on an empty or copied disk** may have any old files. It polls only once it has heard a peer with a whole, original disk, or while it hears both.

Any new port counts, and not only one that changes hands. A port can be closed in one revision and given away in the next, and nobody knows which a silent node runs.

## Options
| option | why not |
| --- | --- |
| Stop a lone node's polls | It blinds the screens whenever two nodes die. |
| Compare with every revision that a silent node might run | It allows a port that was never used. But the files from before the first revision are unknown, and the leader could not check it without the whole shelf. |
| Let the third node merely have heard of the revision | A node with a busy port would then hold nothing up, and the tests that force a change past one could have stayed as they were. It needs a new word in the protocol, and a heeded revision isn't always stored. |
| Have the first revision always wait for all three | It would also cover nodes whose plant files differ. But one dead node would then block a plant's first revocation. |
| Refuse a reload unless both peers are heard | A restart on the new file gets round it. Before the first revision, each node's own file is what the operator has declared for it. |
| Let a cell without records serve no poll | It is simpler than "while it hears both", but a new cell would be dark until an administrator's first `status`. |

## Wrong guesses
I first meant to exempt only new nodes from `apply`'s check. A mistaken port that keeps a new hall from starting could then never be mended, since its nodes stay silent. So nodes without any cell that has run are exempt. The third check covers those.

I expected the code for stale holders and stale leaders to go. A renamed controller still needs it.

## Cost
With a dead node, you replace that node before you add a controller or change an address, a `port` or a `tls_port`. Removing, renaming, rules, tags and tokens need only two nodes, and so does UDP on a port that is already open.

If a node fails between its rehearsal and the change, the changed ports pass nothing, and the chain keeps the former rules beside the new. `status` says so, and applying the former ports ends it. If that is the plant's first revision and the other two restart, the cell takes no writes until the third is back.

Two nodes on empty disks serve no poll without the third. The request path gains one test of a flag.
