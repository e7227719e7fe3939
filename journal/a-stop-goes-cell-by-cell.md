# A stop goes cell by cell

## The problem
A rolling restart of 380 cells on nodes of two cores lost 16,666 and 32,422 writes, against a target of 50. We sorted the drops by time, and profiled all three nodes throughout.

A node that was told to stop began to hand over all its cells at once, and spread only the starts of its addresses' moves over 0.9 s. With half the hall, that went as follows.

1. Every cell that it led looked again at each beat whether its lead could go. That took its loops' own code from 63% of a core to 103%, on a node that had 24% to spare.
2. So it deferred polls, and a connection with a deferred poll is never quiet. Only 150 of 760 addresses moved in the first second.
3. Its patience then ended for all cells in the same instant. 190 leads left without their addresses, so the successors relayed all requests, and then 600 addresses came within 0.6 s.
4. The successors stalled, which caused needless elections, which parted more leads from their addresses. That lasted for up to 15 s.

## The rule
A cell's turn comes when the one before it has lost its addresses and its lead. That takes several commits and an election, so a peer that is behind slows the stop by itself. A cell that has had no turn is served as ever, and costs nothing more.
A turn lasts 250 ms at most, and all of them 15 s ([20 s at first](bugs/3341-a-stop-is-cut-off-before-its-last-turn.md)). The node's own ports close only with the last turn, from which its 3 s count as before. A node with one busy cell stops exactly as it did.

Each move also cost every node a pass over all its addresses, in the thread that speaks for them and again in each loop. That was a third of that thread's time during the moves. Both now look only at the addresses that changed.

With both changes, the first run lost 1,251 writes.

## The way back
Two nodes of two cores that just carried the hall lost up to a fifth of its polls once the third was back, since they then also fed its log. It stood idle for its probation of 5 s.
A home node that has never failed now serves only 250 ms if a cell's leader is full. In the simulator, six cells were even again after 1.4 s in place of 6.2. A node that has failed serves all of it, since a burst after a pause also makes the others full, and the next pause would reset its stations.

A full node also [couldn't give anything away](bugs/3083-full-node-cannot-give-work-away.md), and [a moment's silence](bugs/3082-silence-during-a-stop-shuts-stations-out.md) ended the turns.

## The start
The stops then lost next to nothing, and the largest losses, of 70 to 2,500 writes, came in the second of each start. A starting node probed all 1,900 addresses at once, three times within 120 ms, and the holders answered each. That took 13 to 46% of a core on both peers for half a second.
It now begins with 16 addresses every 4 ms, and asks only once where a node answers.

## The runs
Each row is one run of the rolling restart with the same seed, on ten cores of a machine whose other 22 were building. **That other work changes the result more than most of these changes do,** so the rows don't give each change's gain. The simulator's figures above do.

| build | the machine's load | writes lost | of them, in the first stop | polls lost, % |
| --- | --- | --- | --- | --- |
| Before | 35-95 | 16,666 | 110 | 6.9 |
| Before, while profiled | 45-60 | 32,422 | 157 | 14.5 |
| Turns | 20-110 | 1,251 | 0 | 0.5 |
| Turns, with a trace of each turn | 80-120 | 39,541 | 1,275 | 16.8 |
| And [snapshots in parts](bugs/3081-snapshot-stalls-a-large-loop.md) | 40-70 | 6,519 | 6 | 5.2 |
| And the way back, with that trace | 40 | 4,728 | 0 | 1.6 |
| And a silence that is ridden out | 30-45 | 8,319 | 373 | 1.5 |
| And no timetable | 35-70 | 7,479 | 2 | 2.7 |

In the worst run, one loop had stalled for 48 ms and lost its addresses before the first stop, so the hall began uneven.

## What is left
**The target of 50 is missed by two orders.** Two nodes use 85 to 90% of their two cores for this load, 60% of that in the kernel, and the profile is flat. A connection has 27 requests a second, so nothing can share a packet.
With so little room, a loop often waits 8 ms for its core, and several such waits in a row depose it. Up to 190 elections then take longer than a deadline. Most of the remaining loss came in such bursts, at a start or with no move under way.

We didn't find why each run had one of its worst bursts in its last ten seconds, with all three nodes up. A profile of those seconds differed from the first only by 10% of a core in the threads that fetch history.
A node that had been away for 2 s once took 10 s to get work again. We suppose that it was fetching sealed records from peers whose background threads had no core.

## Not built
- **A pause of the turns while a peer is full.** Two nodes that carry the hall are full for good, and the stop must still end.
- **Shorter time slices for the loops.** [Earlier trials](capacity.md) found no steady gain.
- **No path checks of controllers that are answering.** They take 7% of a core with 1,520 controllers, and a leader could save a third to a half of that.
