# A node that keeps stalling gives its work away

## The problem
A node that lost 30 ms in every 100 kept its addresses, since an address moves only after an absence of 45 ms. Its peers took its leads at the first stalls, then [grew patient](stalling-machines.md), and gave them back. It lost 831 writes in 6 s with 0.6.0, and would have gone on for good.

## Options
Only the last was built.

| option | verdict |
| --- | --- |
| Shorten the absence after which an address moves | Each single stall would reset connections, and three stalling nodes would pass the addresses round. |
| Have the peers count a node's silences | A node can't tell its own stalls from its link's, so the three would disagree, and a cell would swing between two opinions. |
| Go by a node's own count, with a fixed limit | Nodes under one crowded hypervisor all pass it, one a moment before the others. Two that pass it leave the third with the whole hall. |
| **Each node counts its own stalls, tells its peers of each, and compares** | Chosen. |

A stall is a gap between two looks at the clock of over two fifths of the deadline, which is when the peers suspect the node. A node *keeps stalling* if the last 10 s had five, and two more for each of its peers' together.
So only one node of three can be the one. If all three stall at random at the worst rate, which is once in 6 s, one stands out for about 0.3% of the time by our arithmetic. Its moves then cost nothing.

The verdict is part of the node's status, and the weightiest part of its [merit](spreading.md). So its addresses go with their connections. It also counts as a failure, and the probation that follows is the only hysteresis. A node that stalls only when it has work gets that back ever more seldom.

## What else it took
- A stalling node keeps breaking both its links, and moves by choice wait for steady ones. Those breaks are now put down to that node.
- Moves by choice come one at a time. Those that leave a stalling node don't, as in a planned stop.

## Figures
In the simulator, a node that stands still for 22, 30 or 38 ms of every 100 has no work left after 1.3 s. No connection breaks, and no write is lost after that. Two or three nodes that stall together or in turn move no address in 15 s.

## Left
Two stalling nodes keep their work. A passed TCP connection keeps its address where it is.
