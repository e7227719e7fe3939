# A way back at three in the morning

## Problem
Taking a retrofitted cell out took 49.5 s, an edit of the plant file and a reload of three nodes. Moving the cable alone left the stations down. And the moment to do it is when the cell has no quorum.

## Where the order lives
- **In the chain.** Every node would learn of it, but it needs the quorum that is missing.
- **As a cell that the node no longer runs.** The chain could then never record the interval, nor could an undo show a quorum.
- **In a file on each node, with the replica still running.** We chose this. The node shuts the cell's ports, closes its lines and holds none of its addresses. The engine has no case for it.

A node that recovers [takes up its peers' release](bugs/040-new-disk-forgets-release.md). Any other missed node keeps serving, and all that it forwards is logged as ever. The command names it, and `status` reports the split. A released node reports its paths as cut, so that it doesn't lead, and drop every write, while its peers serve.

## The chain
Notes wait in memory for a quorum, so a restart can lose one. A node therefore notes its release at each start and each hour, with the time at which it began. A search of less than an hour inside a release may still show no note.
The end is another matter, since nothing repeats it. A node resumes only when it has read its own note in the committed chain, and the command refuses while a controller still answers on the stations' network.
Searches and the feed forget all old values at either note. Otherwise a write that undoes a direct one would pass for a repeat.

## The stations' ARP entries
Falling silent isn't enough. Linux trusts an entry for 15 to 45 s and then takes 8 s to give it up, uIP keeps it for 20 minutes, and a controller whose cable is moved announces nothing.
So a released node probes for the controller, and announces the address with the controller's hardware address once it answers. Probes share a budget of four a second with the node's other addresses, so every other turn goes to a released one.

In network namespaces, with a silent controller and a station whose entry never expires, the station was out for 0.13 s around the release and 0.87 s around its end. The script's cable move is instant.

In the flood of 42 cells in [feed.md](feed.md#only-the-changes), releasing one cell took 45 ms and undoing that 112 ms, and no write was logged as dropped. An earlier run on a crowded machine dropped 7.6% across all cells, and we didn't record when.
