# The single-machine figures as they stood at 515d270

These came before the changes in [cold caches](cold-caches.md). They are from commit 93dc310 unless another is named, and
[performance.md](../docs/reference/performance.md#method) has the method and today's figures.

## Against etcd and HAProxy

```sh
python3 -m bench --seconds 10 hall-flood
python3 -m bench --seconds 5 hall-normal
python3 -m bench --seconds 4 capacity
```

No gate lost a write or a poll in the runs of this table.

| | qgate | etcd gate | HAProxy | target | result |
| --- | --- | --- | --- | --- | --- |
| Flood: p50, ms | 3.06 (2.73-3.42) | 5.54 (5.02-5.60) | 0.10 | | |
| Flood: p99.9, ms | 13.3 (12.4-14.2) | 28.8 (26.1-30.0) | 3.9 (2.6-4.7) | 0.2 of etcd's | **missed**: 0.46 |
| Flood: cores | 4.4 (4.1-4.6) | 8.3 | 3.5 (3.1-3.5) | 1.15 times HAProxy's | **missed**: 1.28 |
| Flood: MiB a node | 47 | 165 | 20 | 64 | met |
| Normal load: cores | 1.57 (1.55-1.60) | | 0.97 (0.94-1.04) | 1.7 times HAProxy's | met: 1.62 |
| The generator's own p99.9 in the flood, ms | 0.9-1.3 | 1.2-1.7 | 0.7-2.6 | | |

| writes alone, in one search | qgate | etcd gate | target | result |
| --- | --- | --- | --- | --- |
| Most writes a second with p99.9 inside 50 ms | 81,700 | 67,500 | 5 times etcd's | **missed**: 1.2 |
| Writes per CPU second at that rate | 16,300 | 8,100 | 4 times etcd's | **missed**: 2.0 |
| Forwarded a second when twice that rate is offered | 114,700 | 74,200 | no collapse | met |
| Late writes then | 0 | 318 | none | met |

## Against earlier versions

Each version runs with its own simulator:

```sh
qgate plant run --no-logs --setting 'fence="on"' --preset hall-flood --seconds 10
```

The normal load adds `--writes 2800 --polls 11200 --seconds 5`, and the last rows add `--writes 100000 --polls 0 --seconds 4`.
The baseline, which is the first working version, had a series of its own, so the flood has six runs of this version.

| | baseline (d639862) | 0.1.0 (36dc325) | this version |
| --- | --- | --- | --- |
| Flood: p50, ms | 1.98-2.13 | 2.06-2.10 | 2.58-3.29 |
| Flood: p99.9, ms | 6.9-9.5 | 7.9-10.2 | 12.2-15.7 |
| Flood: cores | 4.5-4.9 | 4.8-4.9 | 4.0-4.5 |
| Flood: polls lost | 0 | 2-21 | 0 |
| Normal load: p50, ms | | 1.43-1.48 | 1.83-2.05 |
| Normal load: p99.9, ms | | 3.6-4.2 | 4.5-6.7 |
| Normal load: cores | | 2.85-2.91 | 1.52-1.61 |
| 100,000 writes a second: lost, of 399,500 | | 0, 30 and 7,329 | 1,892, 4,967 and 7,655 |
| 100,000 writes a second: cores | | 6.3-6.7 | 5.7-5.8 |

This version takes little over half the CPU on an ordinary day. **On this large machine it is slower than both earlier ones.**

## Other loads

These are three runs each of `python3 -m bench --seconds 4 --gates qgate SCENARIO`, on commit a7cb4e8 and a more crowded host.
A plain flood there had a p50 of 3.4 to 3.5 ms and a p99.9 of 13 to 16 ms, on 4.7 to 4.8 cores.

| scenario | figure | target | result |
| --- | --- | --- | --- |
| `recipes`: a flood, and 32 full frames to every cell on each second's tick | 0, 0 and 4 of 70,487 writes were lost, and p99.9 was 31-36 ms. | none lost | **missed** in one run |
| `slow-disks`: a flood, with 5 ms added to each flush | 0, 0 and 8 of 66,455 were lost, and p99.9 was 30-35 ms. | none lost | **missed** in one run |
| `hot-cell`: one cell gets 80,000 writes a second, far more than its controllers can serve | The other 41 cells lost none, and none was late. The hot cell lost 90%. | no loss in the others | met |
| `idle` | A node took 4.3-4.8% of a core. | 5% | met |
| `console`: a flood with every node's console open | p99.9 was 17-25 ms, against 15-19 unwatched. A node took up to 123 MiB, and one run lost 173 polls. | no slower | **missed** |

## Faults

This is one run of commit a7cb4e8, with five faults of each kind on one node in a hall's flood. It broke no promise. The cells had no
addresses of their own, and [addresses.md](../docs/addresses.md) has the times with them.

```sh
sudo qgate plant faults --preset hall-flood --clients 0 --aims leader --count 20 --fault-ms 300 \
    --calm-ms 1200 --kinds pause,kill,partition,unplug
```

The table gives the writes lost in the cells that the node led. For a pause or a kill, the target is 10 ms of the load of the stations
on the other nodes. Where the node only followed, those stations lost one write in all 20 faults.

| the leader is | stations on other nodes: median | worst | worst, in ms of their load | all stations: median | worst |
| --- | --- | --- | --- | --- | --- |
| Paused | 21 | 37 | 9.7 | 618 | 928 |
| Killed | 21 | 34 | 8.9 | 1,144 | 1,444 |
| Cut off from peers and controllers | 416 | 837 | 155 | 1,000 | 1,755 |
| Unplugged | 412 | 1,750 | 451 | 1,391 | 3,817 |

That run met the target, but **a pause usually misses it**. In three runs of commit 6073cda, the worst pause cost 14 to 54 ms, and the worst kill 7 to 8 ms.
A cut costs more because the controllers that had a write in flight are held for up to `transit_max_ms`.
