# Records that wait on one node's disk

A node keeps what it can't log yet: refused writes, counts of them, orders and releases. Each must enter the chain once. Three things stood in the way.

## After a move

The old node is no member any more, and lost 20 of 20 refusals and a release (bugs 1331 and 1527).

| option | verdict |
| --- | --- |
| `move` waits until the old node has logged everything | A dead node is the usual reason for a move. |
| `move` carries the records | It would make an operator's computer a source of records, and misses a node that returns later. |
| The old node joins the cell's links again, as a fourth | Every array of the engine has two peers. |
| The old node offers them to a present one, on a connection of its own | Chosen. That node proposes them as it does its own earlier processes', under their old ids, and answers once they are committed. |

An offer can be repeated, also to another node, since the leader logs each id once. Orders have no lasting id, so the receiver searches the chain for them first.

## Processes that the chain has forgotten

A summary remembers the last sequence of 64 processes. An unknown process has either logged nothing, or has been forgotten (bugs 452 and 1336).

| option | verdict |
| --- | --- |
| A longer list | It only moves the bound. |
| A Bloom filter of the forgotten | With 256 bytes, it is wrong about 1% of unknown processes after 200 restarts, and about half after 1,000. |
| The time of the last write of each node's forgotten processes | Chosen. A later write is surely not in the chain, and this doesn't wear out. |

An earlier write may or may not be there, so the leader logs a note with its time, station, controller and bytes. A clock that went back can turn a refusal into such a note, but never into a second record.

The first version failed a test with 70 crashes in one outage, of which it logged 69. The running process had been pushed out by the dead ones whose writes it passed on, and its time then covered the last of those.
Among a node's dead processes in the older half of the list, the chain now forgets the one that wrote earliest.

## Counts that wait for their budget

A count of denied writes may wait 22 s for its record on a node with 42 cells, and was in memory until then (bug 1221). Later records pass it, so it can't hold a place in its process's sequence.

| option | verdict |
| --- | --- |
| The boot memo | It is exact and needs no flush, but a power cut takes it. |
| The disk, under the process's highest sequence | The final record has another id. A crash between its commit and the node's own flush would count twice. |
| The disk, under a second incarnation of the process | Chosen. The kept count and the final one have one id. |
