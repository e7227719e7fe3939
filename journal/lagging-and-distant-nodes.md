# Lagging, distant and returning nodes

## The problem
Four bugs ([4050](bugs/4050-lagging-node-aborts-at-a-change-of-leader.md), [4051](bugs/4051-lagging-node-goes-by-its-own-copy.md), [4014](bugs/4014-returning-node-announces-by-its-old-chain.md) and [4052](bugs/4052-leader-on-a-slow-link-keeps-the-lead.md)) had two roots. A node took its own copy for the chain unless it had halted, and took itself for a good leader unless its disk or its core had stalled.

## Knowing what is committed
Only the last option was built. The others fell by reading.

| option | verdict |
| --- | --- |
| Take each `WriteReply` as proof that all earlier records are committed | It needs no new message. But it says nothing of receipts, and a leader that finds a record logged already sends no reply. |
| Have `Commit` carry the leader's whole commit, and not only the part that was sent | Level 7 would take it. But after a cut, TCP delivers old packets first, and each old `Commit` makes an old copy look current. |
| Trust a packet whose header echoes a recent one of ours | The packet is then fresh, but one cell's records may wait behind other cells' for several packets. |
| A question that the leader answers once all before it is committed | The leader needs state, and a check at each commit. Outcomes are flushed lazily, so a takeover could wait 45 ms for the answer. |
| **A question that the leader answers at once,** with its commit and the length of the log that holds all that it was told | The leader keeps nothing. The asker forgets its records when a later answer's commit has passed that length. |

The leader and the asker are two of three nodes, and are in one term. So no later leader can exist when it answers.

An ordinary election casts no doubt on a copy, so a failover asks nothing. A holder that has announced itself also goes on while it lags. To mute it would end the polls of a cell whose third node is down, and its successor's first announcement outranks it anyway.

## Timing a link
The conduit measures round trips, but the simulator has none, and a health with a new field would need a second kind of status. Each header already carries the end of the receiver's lease, which is the sending time of its last packet plus a constant. That gives the round trip between the two event loops, with no new bytes, and includes a wait for a core.

That sample also includes the peer's wait for its next beat, which is up to 5 ms against a limit of 9. So a node answers the first packet of each 40 ms at once, and only that is timed.

| choice | why |
| --- | --- |
| A count of the last 32 samples, and not their least | A congested link has a quick round trip now and then. |
| Half make the cable bad, and three quarters make the node slow if a peer's cable isn't bad | A node can't time the third link. With one threshold, the first of three distant nodes to reach it would seem to stand out. |
| One slow sample on both links keeps work away | The lead comes home after 250 ms, and the verdict takes 640. |
| Samples from a peer that says it's full don't count | The delay may be that peer's, and it has no room for more work. |

A packet that only answers such a timing leaves the next beat where it was. When it took the beat's place, a simulated write met an older lease in 3 of 61 seeds, and its line then took 500 ms to call it lost. The earlier code does that too, in up to 7 of 40 seeds, if the write comes 4 ms later.

On real nodes the lead then swung between the two near nodes every few seconds, which the simulator's even delay had hidden. We guessed at lost packets and at the load. But a distant node keeps losing its leader for a moment, and the other follower offered to bridge it. A slow node now asks for no bridge, and four runs had no such move.

## One rule
`Consensus::slowness` has the three causes, and placement sees only `Health::is_slow`. That is the field which said "keeps stalling", so a leader of 0.7.0 moves a distant node's addresses too.

The first plan was to fold all three into `Fitness::SlowDisk`. But two nodes may go on without a third that says so, and a distant node must not pass for one that can't flush.
Nor is there one number for a commit's time. A leader's own disk isn't on a commit's path while both followers are well, and stalls show only in the slowest commits. So each cause keeps its own evidence.
