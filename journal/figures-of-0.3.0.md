# The figures of 0.3.0

A hall's flood now has the model gate's tail and half the median of 0.2.0. Most other targets are missed, and none of the seven loads met all of its own.
[performance.md](../docs/reference/performance.md#method) has the method, and [where the time goes](where-the-time-goes.md) accounts for the gaps.

## Against the model and 0.2.0

Commit ae9eddd ran three rounds of each load on an idle 32-core machine, in turn with the model gate and 0.2.0 (b841f23). The table gives the median round, and the worst in brackets where it differs much.
Neither release broke a promise that the runs check without logs.

| | ae9eddd | 0.2.0 | the model | target |
| --- | --- | --- | --- | --- |
| A hall's flood: p50, ms | 1.53 | 3.01 | 1.33 | 1.25 times the model's: met, at 1.15 |
| Its p99, ms | 2.83 | 6.14 (9.34) | 2.83 | The same: met, at 1.00 |
| Its p99.9, ms | 7.87 | 14.7 (20.9) | 7.65 | The same: met, at 1.03 |
| Its cores | 5.36 | 4.35 | 4.22 | The same: **missed**, at 1.27 |
| Its writes lost | none | none (0.07%) | none | None: met |
| A normal hall: p50, ms | 1.79 | 1.97 | 0.83 | 1.5 times: **missed**, at 2.15 |
| Its cores | 2.42 | 1.51 | 1.57 | 1.25 times: **missed**, at 1.54 |
| 140,000 writes: lost | 0.21% (0.76%) | 18% | 0.004% (0.04%) | p99.9 inside 50 ms: **missed** |
| 500,000 pipelined: lost | 0.21% (0.49%) | 32% | none | The same: **missed** |
| 27 nodes, 150,000 writes: cores | 12.5 | 15.6 | 9.11 | 1.25 times: **missed**, at 1.37 |
| Their writes lost | 0.66% (4.0%) | 2.2% (3.7%) | 0.05% (0.1%) | 0.01% more: **missed** |
| 27 nodes, normal load: cores | 8.84 | 10.8 | 7.10 | 1.25 times: barely met, at 1.245 |
| Their p50, ms | 6.56 | 4.03 | 2.54 | |
| Their writes lost | 0.14% (0.34%) | 0.15% (0.26%) | none | 0.01% more: **missed** |
| Their polls lost | 0.05% (0.15%) | none | none | The same: **missed** |
| One core: writes lost | 0.23% (6.1%) | 6.4% (8.9%) | none | 0.1%: **missed** |
| Its polls lost | 4.3% (14%) | 8.2% (13%) | none | The same: **missed** |

The host kept our cores waiting for 79 s in all during the 150,000 writes, and for 3 s or less during each other load.

Some figures are worse than those of 0.2.0. A hall takes 23% more CPU in a flood and 60% more on a normal day. The 27 crowded nodes are slower at their normal load, and lose some polls.

## What the new pace did

Commit 3fb5160 ran the same loads on another such machine, before [turns grew with crowding](crowded-machines.md).

| | 3fb5160 | ae9eddd |
| --- | --- | --- |
| 27 nodes: cores for writes; for the normal load | 15.4; 15.4 | 12.5; 8.8 |
| Their writes lost | 0.3%; 0.014% | 0.66%; 0.14% |
| One core: writes; polls lost | 0.6%; 28% | 0.23%; 4.3% |
| 140,000 writes, and 500,000 pipelined: p99.9, ms | 22; 26 | Both miss the deadline. |

In the last row the median write took 7 ms with cores to spare, so we think that the nodes took the simulated plant for a crowd. Commit 569d539 keeps short turns on a node with
several loops. [Its figures](crowded-machines.md#the-rule) are from another machine.

Commit a92e909 has the same code, and had three more rounds on a benchmark machine that stalled often. A hall's flood took 1.50, 3.0 and 8.0 ms on 5.27 cores, which is 1.33 times the model's.
At 140,000 writes it lost 0.3, 0.3 and 21%, and the model lost 1.0, 5.5 and 0.02%, so that run is void. Of 500,000 pipelined writes it lost 6.4%, none and 68%, where the model lost next to none.
The worst round had 42 findings of the checker, and the script doesn't keep their kind. So the pipelined load has no room for a slow machine.

One core forwarded at best 16,700 writes a second there, and 5,900 of 180,000, with none late. That is 36% of its best, so the target of 90% is **missed**. On another machine the same overload
gave 6,000 and 10,800, against 6,700 to 6,800 for 15d28f7 and 3,200 for 0.2.0.

## Ten minutes of flood

One run of ae9eddd, built with thin LTO, had four cores for each node. It fetched every cell's last 100 writes each 20 s, and changed the station rules each 30 s.
We counted a second as having a seal if any node wrote to a segment in it.

| | result | target |
| --- | --- | --- |
| Writes lost | None of 9,955,694 | None: met |
| Polls lost | 331 of 40 million | None: **missed** |
| A second's slowest write, in 330 with a seal and 270 without: median; 90th percentile | 5.8; 9.0 ms and 5.3; 7.7 | No slower: **missed** by a tenth at the median |
| A node's peak memory after 1, 5 and 10 minutes | 85, 101 and 104 MiB | 128: met |

## Against the alternatives

These are runs of 5 s, with thin LTO and the default two loops. A pair of figures is two runs.

| | flood: p50, ms | p99.9, ms | cores | writes for each CPU second |
| --- | --- | --- | --- | --- |
| ae9eddd | 1.46-1.51 | 7.5-8.4 | 5.2 | 16,300 at 100,000 a second |
| HAProxy | 0.08-0.09 | 2.7-3.9 | 3.1-3.3 | |
| The etcd gate | 4.26 | 18.4 | 8.0 | 7,300 at 60,000 a second |

That is 2.25 times the etcd gate's writes for each CPU second, so the target of 4 is **missed**. qgate missed the deadline at 120,000, and the etcd gate had missed it at 75,000 in an earlier run.

The first working version, d639862, wasn't run beside this commit. Beside 7f836db, its flood had a p50 of 2.06 ms and a p99.9 of 9.1 on 4.8 cores, against 1.49, 7.1 and 5.2.
Its normal load had 1.45 and 3.9 ms on 2.7 cores, against 1.77, 4.3 and 2.3.
