# Four faults at the edges of the gate

## A renamed controller
A reload that only renamed a controller sent a write to a device that had answered nothing since the last one.
The engine found a controller's state by its name, and derived the source port from the name too.

- **Refusing renames** would have been safe, but users have good reasons to rename.
- **Keeping the first name in the roster** would have kept the ports of 0.2.0. But nodes' rosters can differ, and every leader must choose the same port.
- **Chosen: the address is the device.** State follows the address, and failing that the name, since a new address may be another spelling of the old one.

Records still bear names. An open write holds every controller unless [its layout](layouts.md) is the node's own.
The ports change once with the upgrade. A handshake therefore ends no hold of a write that was in the log before the process started, or before the address changed.
That can cost `transit_max_ms` after two nodes have restarted with a write open.

## A move that fails on one node
The node drained the cell and then failed to save its roster. It refused the change whole, as it does a reload, and so kept open the ports of a cell that ignored requests.
Taking back the drain would have cured only the first step, because a node that has been replaced has no cell to go back to.
So closing a cell now depends on nothing that can fail. Opening one still needs the saved roster, and the node tries again every second.

## A resend's one answer
The first resend in the chain used up the answer, even if its station had reset the connection. The next resend then ran the write again.
A look at the connection before the proposal misses a reset during a slow commit. So the node looks at the commit, and tells its peers if the connection has closed.
A resend that arrives between that commit and the peers' hearing of it is still a new attempt.
A station that only half closes gets the answer, which doesn't count as given, because its FIN looks like any other.

## Denied writes
A limit of 100 writes a second for each cell let long vendor frames add 2.2 TB a day to a node with 42 cells.
The records that counted the rest had no limit but one in each sweep, which is up to 100 a second.
One budget for each node's own stations would not bound a disk, since that also holds the records of all the node's peers, and a flood at one cell would hide attempts at the others.
So each node has a share for each cell, worked out from the plant file, and the counts are paid for from it too.

Comparing data folders after floods of 20 and 40 s gave 0.8, 1.1 and 1.5 GB a day in three runs. All of that was in the tail files, whose padding is discarded at 512 KiB,
and one more round of sealing 42 cells alone counts as 0.7 GB a day there. Floods of 85 and 170 s gave 0.1 GB a day.
