# Several loops, and no sending threads

## The problem

[One loop](one-loop.md) with two sending threads was about 70% busy in a hall's flood. Any burst filled it, so the tail was twice the model gate's, a failover
cost hundreds of milliseconds of writes, and a node ended at 80,000 writes a second however many cores it had.

## Choices

- **A link for each pair of loops that share a cell.** A fixed number of lanes would be simpler, but a node with one loop would then send several packets where it needs one.
  With pairs, nodes with equal numbers need only as many links as loops. The dialer guesses that its peer has as many loops as itself, and the greeting corrects it.
- **One log, and shared flushes.** The flush thread takes whatever all loops have asked for. A log for each loop [was slower](flush-schedule.md).
- **A ring of the boot memo for each loop.** The file only grows, so a process with fewer loops still reads all notes, and the first ring is where 0.2.0 had it.
- **The default** is one loop for every twenty cells, and at most one for every two cores.

## Gaps

A normal hall on one loop and eight cores, in single runs. The model gate took 0.82 ms and 1.5 cores.

| µs between turns, packets and flushes | p50, ms | cores |
| --- | --- | --- |
| 0, 0, 0 | 0.72 | 2.54 |
| 100, 0, 500 | 0.94 | 2.20 |
| 200, 0, 0 | 1.20 | 1.95 |
| 0, 500, 500 | 1.32 | 2.29 |
| 200, 0, 1000 | 1.46 | 1.65 |
| 300, 0, 0 | 1.50 | 1.90 |
| 0.2.0's rule, about 400, 320 and 800 | 1.80 | 1.61 |

A packet gap buys nothing on a fast network, and each turn's gap is paid five times on a write's way. We halved both. The flush gap stays, because each flush wears a sector.

## The price

A second loop has its own wake-ups, heartbeats and flushes, so **a normal day takes 40% more CPU** than 0.2.0 did. It also flushed more: 11,900 times in a
run of 4 s, against 6,700. Letting a small batch wait a gap for each loop brought that to 9,700. We kept two loops, since the wait of the slowest comes before CPU.

## Against the targets

Commit 78d0991, in three runs on an idle 32-core machine, in turn with the model gate and 0.2.0. [performance.md](../docs/reference/performance.md) has the rest.

| | qgate | the model gate | target |
| --- | --- | --- | --- |
| A hall's flood: p50; p99; p99.9, ms | 2.0; 3.6; 8.4 | 1.2; 2.0; 5.9 | 1.25 times the model's: **missed** |
| Its cores | 4.7 | 3.9 | 1.25 times: met |
| A normal hall: p50; cores | 1.9; 2.1 | 0.85; 1.5 | 1.5 and 1.25 times: **missed** |
| 140,000 writes a second: p99.9 | 27 to 36 | | 50: met |
| 500,000, pipelined: lost | 0.24 to 0.28% | none | under 0.1%: **missed** |
| 27 nodes: cores for writes; for the normal load | 14.2; 10.9 | 8.9; 7.2 | 1.25 times: **missed** |
| Two-core machines at twice the plant's density: lost | 0.7 and 1.0% | 0.003% | 0.02% more: **missed** |
| The same at four times | 40% | 0.2% | 0.5%: **missed** |

The flush gap is the largest known part of the median. Making small batches wait longer cost a normal day 0.3 ms and saved 0.2 cores.
With one loop, nothing here is better than 0.2.0 beyond 7% of CPU, and three loads may be worse: the normal load on 27 crowded nodes lost up to 0.9% of its writes against 0.07%,
one core lost more polls in most runs, and the two-core machines lost more in both pairs of runs. We haven't traced why. The shorter gaps are the first suspect.

## On one core

A hall's three nodes share one core and get 6,000 writes and 24,000 polls a second. These are single runs on machines that differ by a third.

| a turn's time for controllers; requests admitted; yields when behind | writes lost | polls lost |
| --- | --- | --- |
| 0.5 ms; 64; no | 38% | 64% |
| 5 ms; 64; no | 29% | 47% |
| 5 ms; 1,000; no | 62% | 31% |
| 2 ms; 64; yes | 20 to 25% | 42 to 55% |
| 0.5 ms; 32; yes | 30% | 75% |
| **2 ms; 32; yes** | 11 to 41% | 39 to 88% |
| 5 ms; 8; yes | 10% | 81% |

Work that has been admitted must be finished before more is read, or it is wasted. But no setting makes polls give way before writes are lost. The queue is in the
kernel's scheduler, five times on a write's way, and a node sees only its own sockets' share of it. Admission by the time that writes now take would see all of it, and is now [built](one-rule-for-overload.md).

## Hosts at a busy controller

Writes leave in chain order, so hosts can't take turns at the front of the queue. Refusing a host's write when the queue is half a deadline long would cost a lone
station the end of a recipe that now arrives. So a newcomer pushes out the greediest host's newest writes, and only while writes are being lost anyway.
Three modest hosts beside a greedy one lost 28% of their writes in 0.2.0, and now lose none.
