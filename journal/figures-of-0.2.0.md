# The figures of release 0.2.0

This was the manual's page for that release. [performance.md](../docs/reference/performance.md) has today's figures.

In a hall's flood, half the writes reach their controller within 2.7 ms and 99.9% within 14 ms. A gate built on etcd
takes 5.5 and 28 ms, and twice the CPU. Most of the project's speed targets are missed, and the tables say by how much.

## Method

The figures are from commit d6a5862 unless another is named. A range covers three runs, in which the gates took turns, and a single
figure is their median. No run was left out.

| | |
| --- | --- |
| Machine | One virtual machine with 32 AMD EPYC cores runs all nodes and the simulated plant. They share one virtual disk, and talk over loopback. Its host has other tenants. |
| A flush | It takes 0.11 to 0.19 ms at the median. |
| A hall | It has 42 cells of 4 controllers on 3 nodes, and each cell's stations are spread over the three. |
| Its flood | 16,600 writes and 66,400 polls a second start at once, on idle nodes. The normal load is a sixth of that. |
| Load | It is open and Poisson, with a Zipf exponent of 0.3 over the controllers. |
| Controllers | They take 50 to 150 µs a request, one at a time. |
| qgate | It has default settings, with TLS, the fence and sealing on. |
| Latency | It runs from a write's scheduled send to the controller's receipt. A lost write is infinitely late. |
| CPU | It is that of all the nodes together, with kernel time. |

[bench/README.md](../bench/README.md) describes the benchmark and its two rivals: a tuned gate built on etcd, and HAProxy, which logs nothing.
The floor gate is a minimal C gate that only hashes, copies, flushes and forwards. It has no TLS, elections or deadlines, so it delivers
late where qgate drops. Its batching was set for each load, and it isn't in the repository.

## A hall

```sh
python3 -m bench --seconds 10 hall-flood
python3 -m bench --seconds 5 hall-normal
python3 -m bench --seconds 4 capacity
```

No gate lost a write or a poll in the runs of this table. The generator's own p99.9 was 0.5 to 3.7 ms.

| | qgate | etcd gate | HAProxy | floor gate | target | result |
| --- | --- | --- | --- | --- | --- | --- |
| Flood: p50, ms | 2.7 (2.4-2.8) | 5.5 (4.6-5.7) | 0.10 | 2.1 | | |
| Flood: p99.9, ms | 14.3 (10.8-14.9) | 27.8 (22.1-31.2) | 2.2 (1.4-3.6) | 16.5 (10.9-25.9) | 0.2 of etcd's | **missed**: 0.51 |
| Flood: cores | 4.0 (3.8-4.1) | 8.2 (8.1-8.3) | 3.3 (3.1-3.5) | 2.6 (2.6-2.8) | 1.15 times HAProxy's | **missed**: 1.20 |
| Flood: MiB a node | 62 | 167 | 20 | 17 | 64 | met, but **missed** in a flood of 20 s: 73-79 |
| Normal load: p50, ms | 2.1 (1.9-2.3) | | 0.11 | 1.7 | | |
| Normal load: p99.9, ms | 5.3 (3.8-5.5) | | 1.0 (0.9-2.8) | 4.3 (4.1-5.2) | | |
| Normal load: cores | 1.52 (1.48-1.57) | | 1.01 (1.00-1.02) | 0.96 (0.91-1.05) | 1.7 times HAProxy's | met: 1.50 |
| Normal load: TB a year to a node's disk | 70 (69-71) | | | | 50 | **missed** |

The last row is the disk's own count in runs of 10 s, so it includes whatever the simulator writes. A slower disk
[gets fewer flushes](disk-path.md), and wears less.

The next table has writes alone, from one search for each of the first two gates. The floor gate ran three times at each of four fixed rates, on another such machine.

| | qgate | etcd gate | floor gate | target | result |
| --- | --- | --- | --- | --- | --- |
| Most writes a second with p99.9 inside 50 ms | 86,400 | 61,000 | 80,000, and not 110,000 | 5 times etcd's | **missed**: 1.4 |
| Writes per CPU second at that rate | 17,700 | 7,400 | 27,000 | 4 times etcd's | **missed**: 2.4 |
| Writes lost at that rate | 0.07% | none | none | | |
| Forwarded a second when twice that rate is offered | 111,300 | 56,200 | | no collapse | met |
| Late writes then | 0 | 254 | | none | met |

The gap to the floor gate is the node's own code running on cold caches: each cell has its own chain and election, and a write visits that state many times.
The slowest writes come in a flood's first second, because this guest kernel packs threads on few cores until it has seen them busy.
[The journal](cold-caches.md) has the evidence and the other designs.

## Against earlier versions

Each version ran with its own simulator, in turn with the runs above:

```sh
qgate plant run --no-logs --setting 'fence="on"' --preset hall-flood --seconds 10
```

The normal load adds `--writes 2800 --polls 11200 --seconds 5`, and the last rows add `--writes 100000 --polls 0 --seconds 4`.
The baseline is the first working version.

| | baseline (d639862) | 0.1.0 (36dc325) | this version |
| --- | --- | --- | --- |
| Flood: p50, ms | 1.9-2.2 | 2.0-2.3 | 2.4-2.8 |
| Flood: p99.9, ms | 5.9, 36 and infinite | 6.9-10.8 | 10.8-14.9 |
| Flood: cores | 4.4-4.9 | 4.6-5.2 | 3.8-4.1 |
| Flood: MiB a node | 49-51 | 44-45 | 62-63 |
| Flood: writes lost, of 166,000 | 0, 97 and 2,411 | 0 | 0 |
| Flood: polls lost | 0, 0 and 292 | 0, 15 and 25 | 0 |
| Normal load: p50, ms | 1.4-1.5 | 1.4-1.5 | 1.9-2.3 |
| Normal load: p99.9, ms | 3.2-4.1 | 3.2-4.7 | 3.8-5.5 |
| Normal load: cores | 2.7-2.8 | 2.8-3.0 | 1.5-1.6 |
| 100,000 writes a second: lost, of 400,000 | 320, 679 and 1,911 | 114, 672 and 1,345 | 1,231, 2,706 and 23,106 |
| 100,000 writes a second: cores | 6.3-6.7 | 6.6-6.7 | 5.4-5.5 |

This version takes little over half the CPU on an ordinary day. **On this large machine it is slower than 0.1.0, loses more at the limit,
and [fails over less smoothly](#faults).**

## The whole plant on one machine

This table and the next are from commit 21c903e, which lacks a few later fixes to resends, holds and new connections. They come from
`python3 -m bench --seconds 4 SCENARIO`. That machine's cores waited 87, 2 and 13 s for its host in the three rounds, which lasted about 205 s each.
The plant has 380 cells on 27 nodes, and they crowd the generator, whose own p99.9 was 10 to 47 ms beside qgate.

| | qgate | HAProxy | floor gate | target | result |
| --- | --- | --- | --- | --- | --- |
| `plant-flood`, 150,000 writes a second: lost | 4.4%, 0.6% and 1.5% | none | none, with a p99.9 of 74-213 ms | under 0.01% | **missed** |
| Its cores | 15.3 (15.2-15.8) | 9.3 (9.3-9.5) | 7.7 (7.5-7.8) | 1.5 times HAProxy's | **missed**: 1.64 |
| Its elections | 28, 0 and 0 | | | none | **missed** in one run |
| `plant-normal`, 25,000 writes and 100,000 polls: lost | 0.18%, 0 and 0 of the writes, and no poll | none | none | none | **missed** in one run |
| Its cores | 10.7 (10.5-11.0) | 7.8 (7.7-8.0) | 7.1 (7.0-7.4) | 1.6 times HAProxy's | met: 1.37 |

## Other loads

| scenario, on commit 21c903e | figure | target | result |
| --- | --- | --- | --- |
| `together`: all of a cell's stations are on one node | A flood took 3.9-4.2 cores, and HAProxy 4.0-4.2. The normal load took 1.4, and HAProxy 1.1. Nothing was lost. | | |
| `one-core`: a hall's three nodes share one core, with four polls for each write | At best they forwarded 10,300-11,100 writes a second, and answered a fifth of the polls at most. Offered 8,000, they forwarded 5,500-7,300, and the floor gate all, with a p99.9 of 84-88 ms. | 8,000 | met, but only when more is offered |
| The same, offered 80,000 writes a second | They forwarded 6,100-7,800, which is 55-75% of their best. | 80% | **missed** |
| The same, after a surge to that rate | They lost 148-198 writes in the next second, and none later. | normal within a second | met |
| `flooding-host`, for 6 s: one host polls a node on 4,000 connections | The other cells lost 0, 0 and 11 of about 16,500 writes. | none lost | **missed** in one run |

Commit d6a5862 forwarded 3,600 to 7,400 writes a second in three more runs on one core at 80,000. **Four writes were received late in those six runs.**
The logs were checked for three of them, which had left their node in time and were received within 57 ms of reaching it.
[The journal](overload.md#what-is-left-on-one-core) explains the fall in rate.

| scenario, on commit d6a5862 | figure | target | result |
| --- | --- | --- | --- |
| `recipes`: a flood, and 32 full frames to every cell on each second's tick | None was lost, and p99.9 was 25-31 ms. | none lost | met |
| `slow-disks`: a flood, with 5 ms added to each flush | None was lost, and p99.9 was 27-28 ms. | none lost | met |
| `hot-cell`: one cell gets 80,000 writes a second, far more than its controllers can serve | The other 41 cells lost none, and none was late. The hot cell lost 89-90%. | no loss in the others | met |
| `idle` | A node took 3.3-4.5% of a core. | 5% | met |
| `console`, for 20 s: a flood with every node's console open | p99.9 was 9.2, 16.0 and 8.8 ms, against 11.1, 13.6 and 9.9 unwatched. It added 0.1-0.4 cores, and a node took 101-109 MiB. Nothing was lost. | no slower | met in two runs of three |

## Faults

These are three runs, each with five faults of each kind on one node in a hall's flood. None broke a promise. The cells had no
addresses of their own, and [addresses.md](../docs/addresses.md) has the times with them. Version 0.1.0 ran in turn, with its own simulator and only pauses and kills.

```sh
sudo qgate plant faults --preset hall-flood --clients 0 --aims leader --count 20 --fault-ms 300 \
    --calm-ms 1200 --kinds pause,kill,partition,unplug
```

The table gives the writes lost in the cells that the node led. Those of the stations on the other nodes are in ms of their load, and 1 ms is about four writes.
For a pause or a kill, the target is 10 ms.

| the leader is | other nodes' stations: median, ms | each run's worst, ms | result | all stations: median, writes | worst |
| --- | --- | --- | --- | --- | --- |
| Paused | 8.2 | 15, 242 and 148 | **missed** in 5 of 15 | 642 | 2,304 |
| Paused, in 0.1.0 | 2.1 | 5.2, 2.6 and 3.6 | met | 602 | 637 |
| Killed | 7.5 | 7.5, 81 and 13 | **missed** in 7 of 15 | 1,391 | 1,802 |
| Killed, in 0.1.0 | 3.1 | 3.3, 3.1 and 5.0 | met | 1,259 | 1,457 |
| Cut off from peers and controllers | 164 | 250, 445 and 256 | | 1,630 | 4,509 |
| Unplugged | 182 | 414, 524 and 527 | | 1,534 | 4,156 |

In the cells where the node only followed, the other nodes' stations lost 2, 2,475 and 1,470 writes in the three runs, and none in those of 0.1.0.
The [likely cause](failover-cost.md#with-one-loop) is that a flood leaves a node's one event loop too little time for the bursts of a failover. A cut costs more because the controllers that had a write in flight are held for up to `transit_max_ms`.

Polls should go on in full without a quorum, and that is **missed** by a little. With `--aims two --kinds pause --fault-ms 1500`, the surviving node gets about
33,000 polls during a pause. In eight of nine pauses it left 213 to 317 unanswered, and in one 1,692.

## The audit trail, catch-up and restarts

One station's 75,240 writes are found among ten minutes of the whole plant, which hold 15 million, in 0.81 s.
The target is 2 s. That is the median of 15 searches on an earlier commit, which took from 0.71 to 1.28 s, with 380 cells on 27 idle nodes
on one quiet machine with 32 AMD EPYC cores. `crates/tools/audit/examples/plant-search.sh` repeats it. Searches run at nice 19,
so they take many times longer on a machine whose cores are all busy.

The next figures come from eight cores that other work shared, on commit d1ba9e4 and, for catch-up, 5b62d89.
[The journal](other-paths.md) has the method.

| | usual size | ten times that |
| --- | --- | --- |
| Search 42 or 420 cells of 40,000 writes for one station | 0.5-0.6 s and 52 MiB | 4.3-5.9 s and 79 MiB |
| Verify three folders of 10 or 100 million writes | 1.3-1.5 s | 14 s, in one run |
| An empty node catches up on 42 or 420 cells of 5,000 writes, under load | 2.4-2.6 s | 13-23 s |
| A killed node with 42 or 420 cells is up again | 0.5-0.9 s | 0.95-1.5 s |

## On many machines

The whole plant, with 380 cells and 1,520 controllers, ran on 305 two-core virtual machines. Each of 210 had one node of
five or six cells, and each of 95 had the stations and controllers of four cells. Every controller took 32 requests at once,
on one connection, and the other settings were the defaults. [simulated-plant.md](../docs/internals/testing.md#on-many-machines) has
the commands, and [the journal](many-machines.md#the-shipped-code) has the merged reports.

Each column is one run of commit d6a5862. The network is a tunnel that uses the machines' own cores, with a round trip of about 3 ms,
and processors differ between machines. The busiest machines were the simulators', and the generator's own p99.9 was 16 to 20 ms in the floods.

| | normal, 30 s | flood, 180 s | HAProxy, the same flood | flood with faults, 200 s |
| --- | --- | --- | --- | --- |
| Writes and polls a second | 25,000 and 100,000 | 150,000 and 600,000 | the same | the same |
| Writes lost | 0.05% | 0.09% | none | 0.85%, and 0.22% outside the faults |
| Polls lost | 0.002% | 0.019% | none | 0.61% |
| p50, ms | 8.4 | 10.3 | 2.5 | 10.9 |
| p99, ms | 24 | 28 | 21 | 42 |
| p99.9, ms | 48 | 68 | 32 | infinite |
| The median cell's p99.9, ms | 21 | 29 | 24 | 44 |
| The worst cell | lost 2.6% | lost 2.3% | p99.9 of 99 ms | lost 17% |
| Writes received late | 181 | 9,332 | 3,746 | 11,948 |
| Elections | 248 | 541 | | 1,325 |
| Busy cores on the median node's machine | 0.60 | 0.93 | 0.72 | 0.94 |
| The median of all machines' CPU, by the hypervisor's count | | | 71% | 82% |

| target | result |
| --- | --- |
| No broken promise | P1, P3 and P4 held in every run, and P5 held in the run that tested it. The longest logged wait in the gate was 45.1 ms, but **the network delivered writes late**, after up to 185 ms. |
| Under 1 in 10,000 writes and polls lost | **Missed** by 9 times for writes and twice for polls. Of the 380 cells, 296 met it for writes, and 16 had 74% of the loss. |
| p99.9 within 15 ms of HAProxy's | **Missed**, at 35 ms more. The median cell was within 6 ms. |

The losses come when a machine stalls for most of a deadline. HAProxy has no deadline, and so delivers those writes late. Of the flood's late writes, 623 were
delayed before they reached their node. Another 8,516 left in time, after a median of 26 ms in the gate, and 193 have no wait in the log. Give the nodes
cores that are really theirs, and a network that doesn't stall.

A slice of 22 cells on 18 such machines ran three floods of 13 s on commit 21c903e, in turn with the other gates. It **missed** its targets: it lost 0.04 to 0.25% of the writes
against 0.01%, its p99.9 was 14 ms, 17 ms and infinitely far behind HAProxy's against 15, and its machines were 1.23 times as busy against 1.2. The floor gate's were 1.15 times as busy.

The whole plant's last run had 36 faults, up to six at a time. The table gives the writes that one fault cost the cells on its machine.

| the node | faults | stations on other nodes: median | worst | worst, in ms of their load | all stations: median | worst |
| --- | --- | --- | --- | --- | --- | --- |
| A leader is paused for 300 ms | 12 | 4 | 177 | 231 | 99 | 401 |
| A leader is killed | 12 | 4 | 43 | 93 | 257 | 396 |
| A leader is powered off for 5 s | 3 | 92 | 97 | 223 | 1,327 | 1,579 |
| A leader is cut off for 16 s | 4 | 259 | 392 | 779 | 4,333 | 4,552 |
| A leader's machine is destroyed, and replaced after 59 or 97 s | 2 | 386 | 386 | 915 | 14,228 | 14,228 |
| A follower is paused or killed | 24 | 0 | 236 | 180 | 170 or 634 | 748 |
| A follower is powered off, cut off or replaced | 9 | 0 | 0 | 0 | 2,694, 8,853 or 49,025 | 49,025 |
| Two nodes are paused for 3 s | 3 | 1,469 | 1,717 | 3,023 | 4,458 | 5,264 |

A machine can lead one cell and follow in another, so a fault can be in two rows. A row also counts what stalls cost those cells at the same time. These cells had no
[addresses of their own](../docs/addresses.md), so a failed node's stations lost everything until it was back, and a cut held controllers for `transit_max_ms`.

## Sizing

These follow from the figures above, so try your own machines with `qgate doctor` and
[the simulated plant](../docs/internals/testing.md#the-simulated-plant).

| each of three nodes | needs |
| --- | --- |
| CPU | A hall's flood takes about 1.3 cores, so give it four. Count polls too, since they are four fifths of that load. |
| Memory | 42 cells take 80 MiB in a flood of 20 s, and about 120 MiB at the highest rates. Leave room for twice that. |
| Disk speed | Flushes should take 5 ms or less, on a disk of its own. |
| Disk space | A write of 10 registers takes 32 bytes. A hall at its normal 2,800 writes a second fills 7.8 GB a day, so plan to [archive](../docs/audit.md). |
| Network | Each round trip between machines adds to every write. Small virtual machines run out of packets first: 2,100 writes and 8,600 polls a second kept three of the two-core machines above nearly half busy. |
| Controllers | Keep each under 70% busy. With one request in flight, each takes its service time and a round trip. If that is 5 ms, it serves 140 a second, polls included. |
