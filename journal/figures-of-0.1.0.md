# The figures of release 0.1.0

This was the manual's page for that release. [performance.md](../docs/reference/performance.md) has today's figures.

In a hall's flood, half the writes reach their controller within 2.0 ms and 99.9% within 9.0 ms. A gate
built on etcd takes 5.2 and 26 ms, and 1.7 times the CPU. The target was five times better than that
gate, and is missed. [The whole plant](#on-many-machines) ran the flood's writes, with few polls, on 305 small machines with a p99.9 of 26.5 ms, against a target of 10.

## Method

Figures are from commit fd24023 unless another is named. Commits 27f0bb6, 39270ae and db6d0c7 differ from it only in which repeats get `retry_of`,
and d13e8dd also lacks [the longer hold](deadline-as-lease.md#a-network-that-stalls). A range covers all the runs, and a single figure is one run.

| | |
| --- | --- |
| Machine | One virtual machine with 32 AMD EPYC cores, for all nodes and the simulated plant. They share one virtual disk, and talk over loopback. Its host has other tenants. |
| A flush | 0.19 to 0.25 ms at the median |
| A hall's flood | 42 cells of 4 controllers on 3 nodes, with 16,600 writes and 66,400 polls a second. It starts at once, on idle nodes. |
| Load | Open and Poisson, with a Zipf exponent of 0.3 over the controllers |
| Controllers | 50 to 150 µs a request, one at a time |
| qgate | Default settings, with TLS, the fence and sealing on |
| Latency | From a write's scheduled send to the controller's receipt. A lost write is infinitely late. |
| CPU | All three nodes together, with kernel time |

[bench/README.md](../bench/README.md) describes the benchmark and its two rivals: a tuned gate built
on etcd, and HAProxy, which logs nothing and so shows the floor.

## Against etcd and HAProxy

```sh
python3 -m bench --seconds 12 hall-flood    # three alternating runs of each
python3 -m bench --seconds 4 capacity
```

| a hall's flood | qgate | etcd gate | HAProxy | target | result |
| --- | --- | --- | --- | --- | --- |
| p99.9, ms | 9.0 (6.8-10.2) | 26.2 (26.0-28.9) | 2.1 (1.7-2.8) | 0.2 of etcd's | **missed**: 0.34 |
| p50, ms | 2.03 (2.02-2.08) | 5.18 (4.99-5.25) | 0.09 | 0.2 of etcd's | **missed**: 0.39 |
| Cores | 4.8 (4.7-4.9) | 8.1 | 3.3 | HAProxy's | **missed**: 1.46 times |
| MiB a node | 45 | 184 | 20 | 64 | met |
| The generator's own p99.9, ms | 0.9-2.1 | 1.0-2.3 | 0.8-1.6 | | |

A second such machine, on a quieter host, gave these figures and curves:

| | qgate | etcd gate | HAProxy | result |
| --- | --- | --- | --- | --- |
| p99.9, ms | 4.4 (3.1-5.1) | 18.8 (17.0-22.7) | 0.5 (0.4-2.2) | **missed**: 0.23 |
| p50, ms | 1.87 | 3.97 | 0.09 | **missed**: 0.47 |
| Cores | 4.3 | 11.0 | 3.0 | **missed**: 1.41 times |

![Latency by percentile of qgate, the etcd gate and HAProxy in a hall's flood](hall-flood.svg)

| writes alone, on one hall's nodes | qgate | with `--setting loops=4`, on db6d0c7 | etcd gate | target | result |
| --- | --- | --- | --- | --- | --- |
| Most writes a second with p99.9 inside 50 ms | 90,900 | 203,000 | 64,200 | 5 times etcd's | **missed**: 1.4, or 3.2 |
| Writes per CPU second at that rate | 14,100 | 15,900 | 7,800 | 5 times etcd's | **missed**: 1.8, or 2.0 |
| Forwarded when twice that rate is offered, as a share of it | 1.28 | 1.15 | 0.93 | 0.9 | met |
| Late writes then | 0 | 0 | 733 | none | met |

Three other series, on 27f0bb6 and later, had a flood's p99.9 at 7.3 to 9.1 ms for qgate and 30 for etcd, and highest rates of 82,200 to 105,100 and 57,900 to 67,500.

Why the targets are missed:

- **p99.9.** The slowest writes come in a run's first 80 ms, while the kernel still has every thread on a few cores, and when
  three nodes seal at once on their one disk.
- **p50.** A write waits for a flush on two nodes and for two to four hops between them. With no batching at all, the median
  fell by only a third, and CPU and the tail both rose.
- **CPU and the highest rate.** Each request costs the same two sends and two receives as in HAProxy. At the highest rate those
  alone take about 24 µs a write, which would allow 42,000 writes per CPU second with nothing logged.

### On a crowded host

For most of one series, on 39270ae, the machine's cores waited for their host for 1.0 to 1.3 core-seconds in every second. The generator ran up to
36 ms late, and qgate and etcd each lost over 0.1% of a hall's flood in at least two runs of three. qgate lost up to 16% with recipes, 8% beside a hot cell, 1.2% with slow controllers, 21% with
slow disks and 32% in the plant's flood. Four loops carried 116,400 writes a second, and one chain 102,300. **One write was received late** in
the search with four loops, which keeps no logs, so where its time went is unknown. Give the nodes cores that are really theirs.

## Against the first working version

Three alternating runs of [the baseline](baseline.md), commit d639862, and of this commit, each with its own simulator:

```sh
run="qgate plant run --no-logs --setting fence=\"on\""
$run --preset hall-flood --seconds 10
$run --preset hall-flood --seconds 4 --polls 0 --writes 100000
$run --preset plant-flood --seconds 4 --polls 0 --setting loops=1
```

| | baseline | now |
| --- | --- | --- |
| A hall's flood: p99.9, ms | 8.5, infinite, 17.0 | 8.7, 6.9, 5.9 |
| p50, ms | 2.02-2.08 | 2.01-2.08 |
| Lost, of 165,906 | 0, 2,221, 19 | 0, 0, 0 |
| Cores | 4.7-4.8 | 4.7-4.9 |
| MiB, all three nodes | 145-147 | 130-134 |
| 100,000 writes a second: p99.9, ms | infinite each time | 29.1, 27.0, 35.6 |
| Lost, of 399,500 | 19,715, 3,930, 3,695 | 18, 0, 28 |
| 380 cells on 27 nodes: lost, of 599,343 | 3,472, 6,898, 5,727 | 16,207, 6,571, 9,343 |

One hall's tail is steadier, and it loses far fewer writes near its limit. The median and the CPU are no better, and **27 nodes on one disk
lose more**. Twelve more pairs, on 39270ae and db6d0c7, agree. Their worst losses were none in the hall's flood (baseline 2,127), 2,807 at 100,000 a second (22,293), and 46,486 on 27 nodes (29,837).

## Other loads

`python3 -m bench --seconds 5 --gates qgate SCENARIO`, three runs each, on db6d0c7:

| scenario | figure | target | result |
| --- | --- | --- | --- |
| `recipes`: a flood, and 32 full frames to every cell on each second's tick | none lost; p99.9 20-22 ms | none lost | met |
| `hot-cell`: one cell gets twice what its controllers can serve | the other 41 lose none; none late | the same | met |
| `slow-controllers`: 4-11 ms, two-thirds busy with polls, no skew | 0.04-0.06% lost | under 0.1% | met |
| | 395-403 of about 75,000 polls unanswered | none | **missed**: a poll is given up if it would make its connection's next write late |
| `slow-disks`: a flood, with 5 ms added to each flush | none lost; p99.9 19-23 ms | none lost | met |
| `idle` | 5.4% (5.3-6.0) of a core a node | 5% | **missed**: each loop wakes for every beat |
| `plant-flood`: 380 cells on 27 nodes, 150,000 writes a second, `loops = 1` | 6.5-14% lost while the host was crowded, and 1.1-2.7% [beside the baseline](#against-the-first-working-version) | none lost; p99.9 10 ms | **missed**: 27 nodes overload the one disk, which takes about 40,000 requests and 220 MB a second |
| The same with the data in memory, one run of trial commit fe1cc22 | none lost; p99.9 8.7 ms | | |
| `plant-limit`, one search with 4 s runs | 104,900 writes a second | towards 1,500,000 | bound by that disk |
| `one-chain`, one search with 4 s runs | 150,100 writes a second | 100,000 | met |
| `console` | p99.9 10.9 ms (10.0-11.4) watched, and 8.3 (6.9-10.2) not | no slower | **missed** |

**Ten healthy minutes** (`qgate plant run --no-logs --preset hall-flood --seconds 600`): none of 9,955,694 writes was lost, and 10 of 39.8 million polls.
The p99.9 was 5.8 ms, and 6.1 in the worst cell. On hosts whose disk stalls, [such runs have dropped](tail-latency.md#the-tail-attributed) up to 0.03%.

## Faults

Twelve faults of each kind on one node in a hall's flood. Each node leads some cells and follows in the rest.

```sh
sudo qgate plant faults --preset hall-flood --aims leader --count 60 --fault-ms 300 --calm-ms 1200 \
    --kinds pause,kill,partition,stalled-disk,power-loss
```

The loss is that of stations on the other nodes. The target is 10 ms of their load, or about 36 writes, in the cells that
the node led. It's nothing in the cells that it followed, or for a stalled disk. Every row meets it.

| fault | writes lost where it led: median | worst | worst, in ms | in doubt, all twelve | longest gap, ms | lost where it followed |
| --- | --- | --- | --- | --- | --- | --- |
| Paused | 9 | 16 | 4.0 | 0 | 152 | 0 |
| Killed | 12 | 36 | 6.4 | 22 | 123 | 0 |
| Cut off | 12 | 21 | 4.3 | 16 | 81 | 0 |
| Powered off | 26 | 31 | 8.0 | 183 | 149 | 0 |
| Stalled disk | 0 | 0 | 0 | 0 | 21 | 0 |

The failed node's own stations lose all that they send until it's back.

**A run of mixed faults misses the target.** The campaign below had 20 cores and 250 ms between faults, many of them short enough to bring on
[the longer hold](deadline-as-lease.md#a-network-that-stalls). A leader's pause, kill or cut cost a median of 16 to 24 writes, but 338 to 2,364 at worst, and a follower's fault up to 80.
A leader cut from its controllers alone cost a median of 249, and 1% packet loss 478.

| test | result | target |
| --- | --- | --- |
| 1,026 faults under a hall's flood (`--count 1026`): 72 each of kill, power-loss, restart and slow-disk, 36 of cut-link, and 54 of each of the other 13 kinds | no promise broken in 16.1 million writes | met |
| 200 cuts under a write, and 200 with a pause too (`crates/qgate/tests/late_writes.rs`) | no late write; without the fence, 0 and 200 | met |
| 40 faults with each node started at random as this commit or as release 0.1.0 | no promise broken | |
| [The black-box test](../tools/blackbox/README.md) in network namespaces: 83 faults and 1.6 million writes | No promise broken, and every resend linked. Four outages took 161 to 190 ms, under the longer hold. | its limit of 100 ms is **missed** |

## The audit trail

The chains are synthetic, with random register values, and read from the page cache. The first five rows
are from commit d13e8dd. The examples `load` and `long_history` measured the last two.

| | 10 million writes | 100 million | target | result |
| --- | --- | --- | --- | --- |
| Bytes a write beyond its PDU, outcome included | 6.3 | 6.3 | 32 | met |
| `qgate verify` on one core | 2.6-3.2 s | 28-31 s | 3 million writes a second | met: 3.1-3.8 |
| On eight cores | 0.42 s | 3.6-4.0 s | | |
| Its memory | 13-36 MiB | 13-36 MiB | | |
| `qgate log`: one register in ten minutes of a flood | 37-43 ms | 46-49 ms | 100 ms | met |
| A killed node is up again | 0.39-0.40 s | 0.49-0.50 s | 1 s | met |
| An empty node catches up, in a hall's flood | 4.5 s, with none of 1,991,301 writes lost | 49.9 s, with none lost | no write lost | met |

## On many machines

The whole plant, with 380 cells, 1,140 replicas and 1,520 controllers, ran on 305 two-core virtual machines at commit 27f0bb6.
Each of 210 had one node of 5 or 6 cells, and each of 95 had the stations and controllers of 4 cells.
[simulated-plant.md](../docs/internals/testing.md#on-many-machines) has the commands.

The network is a tunnel that uses the machines' own cores. Its round trip is 2 to 2.4 ms, with a p99.9 of 10 to 13 ms, and the
machines' speeds can differ by up to a factor of two. Flushes took about 0.3 ms. Skew and service times were as above, with the fence on and `loops = 1`.

**The load was eased to fit these machines.** The real plant has four polls for each write. The normal run had two, and the floods one for every four writes. The floods also used `packet_gap_us = 1000`, `flush_gap_us = 2000`
and `max_in_flight = 4`. With one request in flight, the round trip saturates the busiest controllers, and 0.3 to 0.4% of the flood was lost.

| load a second | lost | p50, ms | p99.9, ms | worst cell | received late | packets a write | CPU by the hypervisor's count: median and busiest machine |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Normal: 25,000 writes and 50,000 polls, for 45 s | 28 of 1.12 million | 6.3 | 27.8 | lost 6 of 3,930 | 13 | 20.6 | 59%, 78% |
| Flood: 150,000 writes and 37,500 polls, for 180 s, with one hall at 1.3 times its share for the first 20 | 862 of 27.0 million | 7.9 | 26.5 | lost 333 of 55,239 | 392 | 6.3 | 79%, 92% |
| That flood through HAProxy, for 40 s | 0 of 6.0 million | 1.9 | 15.3 | p99.9 66 ms | 177 | 3.0 | |
| That flood with 26 faults, for 140 s; loss and times outside the faults | 3,116 of 21.0 million | 7.8 | 30.1 | | 836 | | 79%, 93% |

Packets are all that the nodes' machines sent, polls' included.

| target | result |
| --- | --- |
| No broken promise | P1, P3 and P4 held, and no fault tested P5. No write left its node late, but **the network delivered 1,241 late**, after up to 101 ms. In 1,044 of them the delay may have come after the gate. |
| Under 1 drop in 10,000 without faults | met: 0.25 and 0.32. Between faults it was 1.5. |
| p99.9 within 10 ms | **missed**. A write crosses this network four or five times, and the plain relay misses it too. |

The table has the writes that stations on the other nodes lost to each fault,
against a target of 10 ms of their load. The longest gap at a controller was 126 ms.

| a node is | where it led: median | worst | worst, in ms | where it followed | result |
| --- | --- | --- | --- | --- | --- |
| Paused | 2 | 5 | 10.5 | 0 | **missed** at worst |
| Killed | 3 | 6 | 12.7 | 0 | **missed** at worst |
| Cut off | 2 | 4 | 7.9 | 0 | met |
| Powered off | 5 | 10 | 13.0 | 0 | **missed** at worst |
| Destroyed, and replaced by an empty machine | 12 | 12 | 12.6 | 2 | **missed** |

Without the longer hold, one of two such runs **broke P4**, with 20 writes out of order. So one clean run doesn't prove the cure. The [journal](many-machines.md) has all three.

The black-box test ran on six four-core machines at d13e8dd, with 76 faults and 1.1 million writes. All five promises held, and six resends lacked `retry_of`.
In its floods, no write was received over 50 ms after reaching its node, though 14 took up to 66 ms from their send, and a fault cost a cell's other stations at most 10 writes.
Thirteen of the faults were in a run 20 ms from the controllers, whose load was too much for that distance.
