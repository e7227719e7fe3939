# A chain records its own breaks

[reading-breaks.md](reading-breaks.md) has what readers make of them.

## The problem
Readers took the time between two records for guarded unless a note said otherwise. But no node can note what happens while it is off, or what its disk no longer holds.
After a rollback to snapshots, 0.6.0 was certain of the value 1 where the device held 260 ([1325](bugs/1325-restored-folders-lose-writes.md)). It was the same after a release that was lost with its disk ([329](bugs/329-two-new-disks-forget-release.md)), and after a removal during an outage ([1361](bugs/1361-guarded-without-evidence.md)).

## The rule
A node is *warm* once its process has been in a quorum. It goes cold after 10 s without one. A term that begins with fewer than two warm nodes follows a *break*, and its own record says so.
Every commit includes one of any two nodes, and a running process forgets none, so without a break nothing was rolled back.

| option | why not |
| --- | --- |
| A heartbeat record every few seconds | It proves no more, and puts an event in every block. |
| A separate note after the term's record | The term could commit without it. |
| Finding restored disks more cleverly | A snapshot has the same bytes as a disk after a power cut. |

## What the prototype lacked
- **Three paused nodes.** The prototype started its 10 s when a node noticed that it had no quorum. Nodes that are all paused for an hour never notice, and go on in the same term. A node now also goes cold if it hasn't looked for 10 s, and a leader then steps down. For one deadline after that it doesn't trust what it knows of its peers, or a follower would warm itself on a leader's status from before the pause.
- **A list of controllers that changes without a quorum.** My first plan was to go cold at once. But `apply` reaches all three nodes together and may cause a handover, so two could change in the milliseconds without a leader, and every value would become uncertain. The change now shortens the warmth to one deadline, which a failover fits into.
- **A dead peer's last status** still said that it was warm. It counts only while the peer is heard, or has spoken in the new term.
- **Long deadlines.** A cell is reviewed once in each deadline, which may be 10 s. So the time is at least two of those.

A reader that starts at a segment must know whether the chain records its breaks, so the summary has the index from which it does. The first term after an upgrade is always a break, since no node is warm. That made the `upgraded` note needless.

## Measured
On real nodes there was no break after 3 kills and 3 pauses of the leader, a rolling restart, a reboot, a lost disk, a cut of 2 s, pauses of two and of three nodes for 1.5 s, 12 changes of the list and 18 restarts in turn that waited only for `status`. There was exactly one after each of 4 outages.
In the simulator, the checker `TrueBreaks` found no break without two faults in 4,000 seeds. It first did in one seed of 2,000, where it had forgotten a restart that lay 3 s back in the same outage. `LossesShown` is checked in scripted rollbacks, since the random faults never lose a commit. Four planted bugs are caught.

## Cost
One bit in a status, and one more status when it changes. An idle cell logs 144 notes a day.
After any two nodes have been down at once, however briefly, all values are uncertain until they are written or polled again. That includes the restart of one node while another is dead.

## A wrong guess
I thought that a node which follows before it has its leader's term would stay cold until its next review, 250 ms later, which a scripted rolling restart could beat. So I kept a cold cell from being steady. No test could show a break without that, even with disks that are quicker than the network: the term's record and its commit come in one packet, which has the cell looked at anyway. I took it out again.
