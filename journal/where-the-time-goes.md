# Where a write's time and CPU go

## The problem

A write's median was twice the model gate's, and each change of a gap moved it by more than any change of the code. We needed to see the stages.

## The trace

A throwaway patch stamped each write at six points, and a copy of the model at three. These runs are from before the turns were shortened, on eight cores that
a hall's flood nearly fills. Times are in ms.

| a hall's flood | in the socket | to the leader | to a follower | its flush | the acknowledgement | to the send |
| --- | --- | --- | --- | --- | --- | --- |
| Old gaps, middle fifth | 0.62 | 0.52 | 0.76 | 1.41 | 0.87 | 0.33 |
| Old gaps, slowest 0.1% | 2.25 | 2.61 | 1.43 | 1.89 | 2.25 | 3.56 |
| Turns of 200 µs, middle fifth | 0.38 | 0.32 | 0.47 | 1.06 | 0.56 | 0.23 |
| Turns of 200 µs, slowest 0.1% | 1.53 | 1.84 | 1.06 | 1.00 | 2.40 | 14.31 |

The model's middle fifth took 0.42 to reach the leader, 1.05 to commit and 0.16 to be sent. Its slowest 0.1% took 1.85, 4.45 and 1.79.

- **Every hop paid for the turn's gap,** which a slow flush had stretched to nearly 1 ms. [The pace](one-rule-for-overload.md#gaps) no longer looks at the flush.
- **The slowest writes wait for their controller,** not for the log. A busy controller takes one request at a time, and a full loop comes back to it only once in a turn.
- **On a normal day the flush is nearly all of it.** With no gap between turns, a write waited 1.07 of its 1.65 ms for the flush, where the model's whole commit took 0.69.
  Flushing at once gave a median of 0.88 ms. We keep [the wear](flush-schedule.md) instead.

## The order of a turn

Packets now leave before the controllers are served, since a write waits for the peers three times and for its controller once. Answers are read before that, so polls lose no turn.
Sending first, without that early read, took 0.1 to 0.2 ms off a flood's median in three pairs of runs. With it, a normal day gained 0.03 to 0.13 ms, and crowded nodes nothing.

## Against the targets

Commit 3fb5160 ran three times on an idle 32-core machine, in turn with the model and 0.2.0. The figures are medians, and [performance.md](../docs/performance.md) has the ranges.

| | qgate | the model gate | target |
| --- | --- | --- | --- |
| A hall's flood: p50; p99, ms | 1.46; 2.8 | 1.28; 2.4 | 1.25 times: met |
| Its p99.9, ms; cores | 8.4; 5.2 | 6.2; 4.1 | 1.25 times: **missed**, at 1.37 and 1.26 |
| A normal hall: p50; cores | 1.8; 2.5 | 0.85; 1.5 | 1.5 and 1.25 times: **missed** |
| 140,000 writes, and 500,000 pipelined: p99.9 | 22; 26 | 45; 10 | 50: met |
| 27 nodes: cores for writes; for the normal load | 15.4; 15.4 | 8.6; 7.3 | 1.25 times: **missed** |
| Their writes lost | 0.3%; 0.014% | 0.005%; none | 0.01% more: **missed** |
| One core: writes; polls lost | 0.6%; 28% | none | 0.1%: **missed** |

The 27 nodes took these µs for each of 150,000 writes a second.

| | qgate | the model gate |
| --- | --- | --- |
| The loops, in the kernel | 51.6 | 47.7, with its flushes |
| The loops, in user code | 34.4 | 7.3 |
| The flush thread | 8.2 | |
| Sealing, signing, handshakes and the rest | 4.0 | |

About a sixth of our user time is TLS and its allocations, and no other file has a twentieth. [Prefetching](cache-misses.md) took a quarter off it at equal gaps.
The shorter turns and the more frequent flushes then spent that again, because each wake-up begins with a cold cache. The model is told to batch for 2 ms in this load, and we have to find that out.

## Against the alternatives

Commit 7f836db ran three times on another such machine, in turn with the others.

| | flood: p50; p99.9, ms; cores | normal load | writes for each CPU second |
| --- | --- | --- | --- |
| qgate | 1.49; 7.1; 5.2 | 1.77; 4.3; 2.3 | 17,100 at 200,000 a second |
| The first working version, d639862 | 2.06; 9.1; 4.8 | 1.45; 3.9; 2.7 | |
| HAProxy | 0.09; 1.9; 3.2 | 0.11; 2.9; 1.0 | |
| The etcd gate | 5.41; 27.5; 8.3 | | 7,200 at 60,000 a second |

That is 2.35 times the etcd gate's writes for each CPU second, where the target is 4. The etcd gate missed the deadline at 75,000. We tried no rate above 200,000, at which qgate lost 0.02 to 0.06%.

## Failover in the same flood

Commit 78d0991 had cost the other stations 3 to 4 ms of their writes for each paused or killed leader. Commit c1f1f20 cost 15 to 22 ms in a run of 15 each, so we ran it beside 0.2.0.
Each row is one run with three faults of each kind.

| | p50 between faults, ms | pause: median; worst | kill: median; worst |
| --- | --- | --- | --- |
| 0.2.0 | 8.1 | 48; 126 | 90; 97 |
| c1f1f20 | 4.1 | 3.4; 38 | 6.6; 50 |
| A build near de1236d | 3.7 | 47; 62 | 22; 42 |
| The same without a gap between packets | 5.0 | 7.5; 17 | 13; 14 |

Release 0.2.0 was nine times worse than in its earlier runs too, so the machine explains much of it. We didn't run 78d0991 again, and can't rule out a regression.
The packet gap is the suspect, since a packet is dear in a namespace and the gap then jumps to 1 ms or more.
