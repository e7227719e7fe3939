# Where the whole plant's time goes

## The question

When the plant's flood runs on 105 small machines, where does a write of 0.6.0 spend its time, and how far is that from the least that those machines could need? The answer decides what to speed up.

One machine can't say. There a hop costs microseconds and 27 nodes fight for the same cores, whereas each rented machine has a network hop of about 1 ms, cores of its own, and a host that takes them away.
The slice of six nodes has too few of the slow machines that make the tail. So this takes one rehearsal on six machines, and one short run at full size.

## The method

Release 0.6.0 ran on 105 machines of two AMD EPYC cores, with 95 of four cores for the stations and controllers. The load was 150,000 writes and 600,000 polls a second for 45 s, with Zipf 0.3 and controllers that take 32 requests at once.
The logs were checked. The model gate then ran on the same machines, with turns of 1 ms and batches every 2 ms. Each is one run, and [the reports](plant-reports/400764ed) have the rest. Both clusters took 69 core-hours.

[A patch](time-on-105-nodes.patch) stamped one write in 32 at five points, which gave 200,770 whole traces, and timed the flushes. Only the hop to the leader crosses two clocks. Their offset is half the difference between the quickest hops each way, in each 5 s.
Each node's machine read its threads' times from `/proc`, and sent a peer 20 echoes a second. A write that was dropped has no trace, so the phases understate the tail.

## The table

**The typical write took 12.3 ms, which is 2.3 times the limit of 5.4.** The limit is five one-way hops and one flush, at the medians of the machines before the load: 1.05 ms a hop, and 0.17 ms a flush.
The hops go to the station's node, the leader, a follower, the leader and the controller. A third of the writes arrive at the leader, and need four.

| phase, in ms | limit | half of the writes | 90% | 99% | mean of the slowest 1% | half of the leaders; 90%; the last |
| --- | --- | --- | --- | --- | --- | --- |
| In the node's socket | 0 | 1.0 | 1.7 | 3.0 | 1.7 | 1.0; 1.1; 1.6 |
| Behind its connection's polls | 0 | 0.06 | 0.13 | 0.27 | 0.16 | 0.08; 0.09; 0.24 |
| To the leader, for the 65% that need it | 1.05 | 2.4 | 4.3 | 9.7 | 8.0 | 1.7; 2.2; 3.4 |
| **The commit** | **2.3** | **6.2** | 8.9 | 16.5 | **17.7** | 6.9; 8.6; 14.9 |
| From the commit to the send | 0 | 0.3 | 0.5 | 1.8 | 2.4 | 0.3; 0.5; 2.6 |
| Inside the nodes | 3.3 | 9.6 | 13.9 | 24.9 | 30.0 | 9.6; 11.1; 21.6 |
| **From the station to the controller** | **5.4** | **12.3** | 20.2 | 50.7 | lost | |
| The same through the model gate | 5.4 | 9.2 | 17.8 | 49.2 | lost | |

The last two columns of a phase are means over all writes, relayed or not. The last column ranks the 105 leaders by that mean, and by their median for the whole.

qgate lost 0.73% of the writes and delivered 0.24% late. The model lost 0.22% and delivered 0.69% late. So each missed over 0.9%, and the 99.9th percentile of both is a lost write. qgate also left 0.12% of the polls unanswered, and the model none.
No write was unlogged, repeated or out of order. The checker's one complaint is the late writes: 16,385 left in time, and 25 have no logged time or left late by its reckoning. The longest logged wait was 44 ms.

| a node's two cores | half of the machines | 90% | the last | the model's median |
| --- | --- | --- | --- | --- |
| Computing: the loop, outside the kernel | 0.12 | 0.16 | 0.21 | 0.03 |
| Computing: the gate's other threads | 0.02 | 0.03 | 0.04 | |
| Sending: the loop, in the kernel | 0.10 | 0.12 | 0.17 | 0.12 |
| **Sending: the tunnel that carries these machines' packets** | **0.72** | 0.79 | 0.85 | 0.86 |
| Disk: the flush thread and the kernel's workers | 0.10 | 0.16 | 0.19 | 0.08 |
| Waiting for a flush, with nothing to run | 0.11 | 0.13 | 0.16 | 0.04 |
| Waiting for the next packet or turn | 0.69 | 0.84 | 0.98 | 0.69 |
| Taken away by the host | 0.10 | 0.37 | **0.79** | 0.13 |

Each row is ranked by itself, so only the medians add up to about two. The disk was busy for 28% of the time.

## What it shows

**The typical write waits, and mostly on purpose.** The loop uses 0.22 of a core, and the machine idles for 0.8. Under load a round trip took 2.8 ms and a flush 0.65, which explains 3.5 of the commit's 6.2 ms.
The rest fits the pace, though no run has tested that: a crowded node takes a turn every 2 ms, and the socket's 1.0 ms is half of one. A write meets such a wait at its node, the leader, the follower and the leader again.
So the median needs another way to coordinate, and less code would gain it almost nothing. The catch is that each packet costs the tunnel far more than it costs the gate, and shorter turns send more of them.

The flush thread also waited for a core for a tenth of the time, which is over twice as long as it ran. The loop has real-time priority here, and the flush thread doesn't.

**The last ones were last because their host took their cores.** Of the 35 groups of three nodes, six had 53% of the slowest 1%, and 67% of the traced writes that were never sent. Each of the six had a machine that lost 0.53 to 0.79 of a core.
Over all groups, the share of slow writes follows the stolen time (a correlation of 0.83) and the slowest flushes (0.90). It doesn't follow the load (-0.39), and the busiest group had one of the shortest tails.
No fault was staged, yet the lead changed 528 times. So the tail needs a stalling node to give its leads and stations away and stay out of the commit's way.

## Wrong guesses

- We expected the wait behind a connection's own polls to matter, since it was 3.2 ms [on the slice](flood-on-a-slice.md). It now passes at the leader, hidden in the commit.
- [The last whole run](plant-on-105-nodes.md) concluded that loss follows load. Here it doesn't, and this host was worse: that run lost 0.19%.
- We expected the logged wait to match the trace. Its median is 11.0 ms against 9.6, presumably because a time that travels to the leader is moved to the earliest that it can have been. The deadline then has that much less room.
- The rehearsal's model gate crashed, probably because a node of the run before still dialled its port. The whole plant's runs were therefore started apart.

## What stands in the way

Twice the limit is 10.8 ms, and shorter waits for turns could reach it. The tail can't be mended by any one node's speed, since the model gate with a quarter of the user time misses as many writes.
