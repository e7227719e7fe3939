# A bypass ends only on two nodes' evidence

## Problem
Each node kept its own account of a bypass, and readers took any node's end for all. Models that tested it found three faults.
A node that stopped hearing a spare ended the lapse ([1867](bugs/1867-one-node-ends-a-spares-bypass.md)). One that had been away logged its end late, which put later values in doubt ([1868](bugs/1868-a-late-end-doubts-later-values.md)).
And a bypass between two probes left nothing ([1861](bugs/1861-a-halls-bypass-is-dated-too-late.md)). No reader can mend the first two, since a true end and a false one are the same record.

## The rule
One node's sighting begins a bypass. It ends when two nodes hear the controller on the isolated side, and no node that is in touch hears its address on the other. The sides travel in the message with which a node already stands for a floating address.

A node notes nothing until it has caught up and read the other nodes' notes. An end in the chain holds for it too, unless it has heard the host since, and then it notes a new beginning.

A controller that misses one path check gets every other turn of the ARP probes, as a released one does.

| option | verdict |
| --- | --- |
| Readers let each node end only its own lapse | No. A node that dies in a bypass would leave it open for good. |
| The leader alone notes bypasses | No. A deaf leader would decide, and an outage has none. |
| A peer's word also opens a lapse on this node | No. A node that returns still believes in the host for three probes, and would open a false one on all. |
| A dead peer's last word blocks the end | No. A node that was killed in a bypass would keep the cell's values uncertain until it came back. |
| Probe each missed controller every second, outside the turns | No. A hall that loses power would send 160 packets a second, and a switch with ARP inspection shuts a port at 15. |

## What failed
I first kept unlogged notes on disk, as before. The case with four ways of being away then failed for a kill: the node had been killed just after its note was committed, logged it again at its start, and so doubted the later value.
Now the file has only what the node saw, and changes only while no note is on its way. The next run learns the rest from the chain.

I also took a follower for caught up if it was attached to the stream and had any peer. That passed 25 rounds on end, and then failed in at least four of eight runs with another order of faults. After a cut, the other follower's link can come back first, with its word that the controller is isolated, while the records are still on their way from the leader. It now needs the leader's link, and reads up to its log's end. Those eight runs then passed.

That still asked for a streamed record, so in a quiet cell a follower that had fetched its last one noted nothing ([bug 2221](bugs/2221-a-quiet-follower-keeps-a-bypass-to-itself.md)).

"The node still has a stranger" was no date for its last sighting, since a node that hears nothing can't count missed probes. It now keeps the time of the packet, and ignores those that waited through a pause.

## Absences
The nodes no longer note that a controller left their list. A change with a quorum is in the layouts and revisions, and one without is a break. That deleted a timing constant and left the file 57 lines shorter, new rule included. It also ended all three false lapses of [bug 1361](bugs/1361-guarded-without-evidence.md).
On real nodes one of those remained, from the reader: it took a new address and then a new name for two absences. It now follows a controller from list to list.

A name that leads to another address and back is no lapse any more, though it puts that name's values in doubt.

## Measured
`deaf_nodes_end_a_spares_bypass`, `late_node_doubts_values_after_a_bypass` (in all four of its ways), `brief_bypass_leaves_no_record` and `lapse_that_never_was` (in all three) fail on 0.6.0, and pass now.

## Cost
A lone node ends no bypass. While a bypass is open, each node reads its cell's new records once a second, and replaces a small file for each sighting.
A node that sees a bypass without a quorum logs it up to two seconds after the quorum's return. The message gains one byte, and a controller that is switched off costs each node an ARP packet a second, within the old limit of four.
