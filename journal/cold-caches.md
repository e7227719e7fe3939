# Where the gap to the floor lies, and three more designs

This follows [one loop](one-loop.md), which left a hall's flood at 1.3 times HAProxy's CPU and the plant's flood at 2.1 times.

## Problem
We believed that the node's one loop was the limit, and meant to shard it. Before building that, we ran the floor gate beside the node and
split the CPU time of both. The floor gate is 165 lines of C that only hash, copy, flush and forward.

| cores, three runs | floor gate: kernel | user | 515d270: kernel | user |
| --- | --- | --- | --- | --- |
| A hall's flood | 2.9-3.0 | 0.16-0.17 | 3.1-3.3 | 1.2-1.3 |
| 380 cells on 27 nodes, 150,000 writes a second | 7.2-7.7 | 0.6-0.7 | 8.6-9.3 | 8.1-8.7 |

So the kernel's share was within a fifth of the floor, and nearly all of the gap was our own code. Its profile is flat: no function has 2%.

The same code costs 9 µs a write on all three loops when three cells take 150,000 writes a second, and about 45 µs when 380 cells do. A chase through
1,000 cache lines showed why. These virtual machines lose a thread's caches whenever it sleeps.

| ns for each line | without a sleep | after 1 ms of sleep |
| --- | --- | --- |
| Side by side | 4-5 | 12-59 |
| Each on its own page | 7-8 | 51-137 |

A write visits its cell's state some 25 times on the three nodes, by our count of the steps, in different turns, and most visits find it cold. The floor gate has one log for all
cells, so it has no such state. That is the price of a chain and an election for each cell. It is not physics, and only a design with one log for all cells would remove it.

## Designs
Commit 8b773f4 has all of them behind switches. Each figure covers three runs in turn on 32 idle cores, with the fence on. Rows of different tables
are from different machines, whose speed varies by a tenth.

**Shards.** Each node is several paced loops that share nothing and make their own sends. We ran them as processes, with `--groups` and `K_CORES=1`.

| | cores | p50, ms | p99.9, ms |
| --- | --- | --- | --- |
| A hall's flood, one loop with sending threads | 4.3-4.6 | 3.2-3.5 | 14-18 |
| The same on two shards | 4.7-5.0 | 2.5-2.6 | 11-16 |
| 200,000 writes a second on four shards | 11.2-11.6 | 6.1-7.1 | 4-5% lost |

Shards buy headroom with CPU, and so move away from every target but the highest rate. They would also have to merge at light load, and to match a released peer's
number of loops during an upgrade. We didn't keep them.

**Workers that take turns** (`K_WORKERS=2`). Two threads share the node under a lock. Each has a turn, lets go, and makes that turn's sends while the other has the next,
so nobody is woken by another thread. The state then moves between cores in every turn.

| a hall's flood | cores | of which user | p99.9, ms | polls lost beside other work, two runs |
| --- | --- | --- | --- | --- |
| One loop with sending threads | 4.2-4.6 | 1.1-1.2 | 19-23 | 5 and 0 |
| Two workers | 4.1-4.6 | 1.3-1.5 | 9-16 | 257 to 43,672, at two gaps |

Its tail was better on an idle machine, partly because it never sleeps for lack of work. On a busy one it lost up to 4% of the writes where the loop lost none, so we didn't keep it.

**Fewer visits for each write.** These change the protocol's timing, and not the threads.

| 380 cells, 150,000 writes a second | switch | cores | user | verdict |
| --- | --- | --- | --- | --- |
| As it was | | 16.5-17.1 | 8.1-8.5 | |
| Commit marks and acknowledgements of outcomes wait for the cell's next news | `K_DEFER`, `K_DISK` | 16.0-16.4 | 7.5-7.7 | No gain in a hall, and peers learn later which writes were answered. |
| Packets are as far apart as flushes, up to 3 ms | `K_PF` | 14.8-15.3 | 6.9-7.3 | It added 1.2 ms to a hall's median, which a failover pays for. |
| All of that and the next table's first two rows, with turns of 2 ms and packets every 4 | | 13.6-14.3 | 6.1-6.5 | It still lost 1-2% of the writes. |

Sending the third copy only every 5 ms (`K_THRIFT`, with the deferred marks) took 15.3-15.4 cores against 15.7-16.0, and saved nothing in a hall or on separate machines. None of these was kept.

## Small changes

| change | gain by itself | kept |
| --- | --- | --- |
| A sweep no longer reviews each cell's health and placement | 3-9% of user time in the plant's flood | Yes. It now skips idle cells too, which wasn't measured alone. |
| Whole-program optimisation | 8-14% of user time | Yes, though a release build takes three times as long. |
| mimalloc without huge pages | About 3% of user time beyond the row above. Alone, 13% and 37% in two runs on a busy machine. | Yes, for 6 MiB a node. |
| One sending thread for controllers and one for stations | 0.1-0.3 cores in a hall's flood | Yes |
| Optimising for size | None | No |
| Huge pages for the heap | None. The host's own pages are probably small. | No |
| No sending threads, in the plant's flood | 0.3-0.8 cores | No, since a hall needs them. |

## The first second of a flood
The slowest write took 17-33 ms in a flood's first second, and about 6 ms in each later one. That one second sets the p99.9 of a short run.

A trace of the loop showed it waiting for a core during 25 to 45% of the first 60 ms, on a machine with 20 idle cores. This guest kernel packs threads onto
few cores until it has seen them busy, so three nodes and the simulators start on top of one another.

| tried | the first second's slowest write, ms |
| --- | --- |
| As it is, with a heap that was touched beforehand | 21-36 |
| Nice -10 | 16-27, with the generator later by as much |
| Real-time priority | 15-66, and the generator up to 61 ms late |
| A scheduler slice of 200 µs | 20-30 |
| Fixed gaps, on another machine | 13-19, against 16-28 with a fresh heap and 17-24 as it is |

A priority only moves the wait to the simulators, so we kept none of these.

## What we got wrong
- We took the loop's thread for the bottleneck without having split user from kernel time against the floor.
- We then took the cost to be one for each turn. Turns twice as long and packets four times as far apart saved under a quarter of it.
- Elections that skip the gaps (`K_NOW`) looked like a sure gain for a paused leader. New terms began after 24-50 ms with it, and 24-45 ms without.
  Most of a pause's loss is the writes that were in the old leader's hands, which is the median latency's worth.
