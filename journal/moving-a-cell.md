# Moving a cell to other nodes

## The problem

A cell's three node names were fixed for life. Editing them either was refused or started a second
chain. A plant that retires a hall's machines, or balances cells over a pool, needs to move a
running cell together with its chain.

## Options

Swapping one of three nodes isn't a single-server change in Raft's sense. The old quorum {a, c} and
the new quorum {b, d} share no node.

| option | what it would take | verdict |
| --- | --- | --- |
| Add a fourth member, then remove one | Quorums of three in four, and a third peer in every array, status and ballot | Not built. It changes the ballot's format and all of the engine, for a state that lasts a second. |
| Joint consensus | The same, and two sets of quorums | Not built |
| Stop the cell, copy its folder, start it elsewhere | No protocol | Not built. Writes stop for as long as the copy takes. |
| Replace a machine under a new name | A record that names the new node, and links that can be turned to it | Built, in about 200 lines of the engine |

Recovery already lets an empty machine take a member's place while the old machine may still run.
Both peers must flush the newcomer's epoch, which voids all that the old machine promised. So safety
rests on epochs, and a name only says where to send messages. These details make it work:

- **The new name takes the old one's position.** A ballot holds epochs and a vote by peer index, and
  the indexes used to follow the order of names. With a fresh sort after a move, a crash between the
  commit and the ballot's flush would turn a vote for c into a vote for b. With stable positions the
  ballot needs no change.
- **From the record on, a commit needs both nodes that stay.** Otherwise a record could rest on a and
  the departing c, and one lost disk would lose it. The planted bug `count-the-leaving-node` shows it.
- **A moved cell sends its members before each status.** A wiped node with an old roster would
  otherwise recover from b and a c that never heard of the move, and miss what a and d committed. The
  planted bug is `keep-a-move-from-peers`.
- **The old node leaves first.** It drains the one cell as it would for a shutdown. After that a live
  old node and a dead one are the same case, and the leader has one rule for both.
- **Signatures follow the key folder's roster, not the chain.** Whoever forges a chain can write any
  names into it. A former node's signature counts only up to the record that replaced it.

The price is that the cell has two members from the moment the old node leaves until the new one has
copied the chain. That is the same exposure as replacing a machine. Copying the history ahead of the
record would shorten it for long chains, and is not built.

## When a node that stays fails

The new node's recovery needs both nodes that stay, so the loss of either in that tenth of a second stopped the cell ([bug 119](bugs/119-move-wedges-on-hung-disk.md)).
No rule among three nodes closes that gap. Before a step, a and c can go on alone, and after it b and d can. Those pairs share no node, and two machines can't
switch at one instant, so some state in between must need three of the four.

The third is the old node. It notes the move on its disk, and then gives the command its last term and recovery id, once. With that word the new node may recover from
one peer. That peer must be a full member with the record, whose log ends in that term or later, and that has admitted nobody else to the position.

| condition | what it rules out |
| --- | --- |
| The log ends in the old node's last term or later | The old node and the absent one went on in a later term, without the record |
| The old node retires on disk first | It makes a quorum with the absent one afterwards |
| The word is given once, and is kept only in memory | A new node joins one peer, loses its disk, and joins the other |
| The peer has admitted nobody else | An earlier life of the new node committed with the absent one |
| The peer knew the old node by the same id | The word came from a machine that had itself been replaced |
| An emptied position isn't a lost node | The two that stay recover without the new node, after the one that it joined was rolled back. The planted bug is `take-a-new-node-for-lost`. |

The command acts on a record that isn't committed only if every sound node that stays has it. The new node first waits a second for both peers, so a sound move never takes this path.

## What the simulator found

The first version failed 6 of 15,000 seeds, all in one way. An interrupted move had left a record
uncommitted. The operator went on to tell another node to leave, and the first record then committed.
The newcomer needed the node that had just left, so the cell had no quorum and stayed that way.

Now the command ends a step as soon as the members change in any way, and tells all other nodes to
stay. It gives up on a step after 2 s. A node that has left also comes back by itself after 5 s, in
case the command has died.

A later run of 40,000 seeds, all with moves and lost disks, made a second chain once. Node a had
missed its own replacement and ran on. Node c was then restored from a copy older than the move, and
b was wiped, both with the plant's first roster. The three first nodes, none of which knew of any
move, formed a cell again. That is two lost disks among them, and no rule can help where no node
knows. The manual says to hand out the new roster, which prevents the case. Part of it is
[still open](bugs/093-old-nodes-start-second-chain.md).

## Under load

The load was `qgate plant run --preset hall-flood --seconds 16`: 42 cells, 16,600 writes and 66,400
polls a second, Zipf 0.3, controllers of 50-150 µs, and a median flush of 0.1-0.5 ms. During it, two of
one cell's nodes were replaced by idle ones and then brought back, which makes four steps. The cell
goes back because the plant's checker reads only the first three nodes' folders.

| | run 1 | run 2 |
| --- | --- | --- |
| Verdict | P1 to P4 held | P1 to P4 held |
| Time for each move of two nodes | 1.3 and 1.4 s | 1.7 and 1.4 s |
| The moved cell's writes | 6,288 | 6,288 |
| Lost | 680 | 1,025 |
| Lost in the whole hall for want of a connection | 571 | 609 |
| The moved cell's writes logged as dropped | 0 | 48 |
| In doubt | 0 | 0 |
| Lost in a typical cell that didn't move | about 130 | about 400 |

Other work kept the machine overloaded, which is why every cell lost writes. An earlier run, under
more of that work, also kept every promise. Beyond that background, the move cost about 600 writes.
That matches the writes that found no connection, since these stations know only the first three nodes'
own addresses. With floating addresses the cost under a flood has not been measured.

In the simulator, a move of all three nodes loses no write that a node has read.
