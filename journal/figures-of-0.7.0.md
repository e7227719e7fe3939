# What the rules of 0.7.0 cost

## A hall's flood

Commit 77053f72 has the new rules for the gate and the log, and no work on speed. It ran in turn with 0.6.0, three times each for 10 s, on an otherwise idle machine with 32 AMD EPYC cores.
Both were built without link-time optimisation. The load was `qgate plant run --preset hall-flood`, with Zipf 0.3 and controllers of 50 to 150 µs.

| | 0.6.0 | 77053f72 |
| --- | --- | --- |
| Writes lost of 165,906; polls unanswered | none | none |
| p50, ms | 1.84; 1.85; 1.78 | 1.91; 1.80; 1.85 |
| p99.9, ms | 11.1; 11.2; 9.1 | 13.3; 11.5; 10.9 |
| Cores | 6.09; 6.06; 5.97 | 6.17; 6.12; 6.15 |
| Memory, MiB | 212 to 218 | 215 to 222 |

Every run was clean. The nodes take about 1.5% more CPU, and the other ranges overlap.

**These stations are on loopback, where no write needs a proof of its age.** That machine could not make a bridge, so the runs in network namespaces gave nothing.
An earlier pair of runs in namespaces showed 18% more CPU. We traced that to [bug 2280](bugs/2280-firewalls-answers-are-never-read.md), and haven't repeated the pair since its fix. Each rule's own entry has its other costs.

## After the request path was rebuilt

Commit ec8888c8 has the new path, deferred polls and no rest in a flood. It ran in turn with 0.6.0 in the same way, each under its own simulated plant. No run lost a write or a poll, and all were clean.

| | 0.6.0 | ec8888c8 | ratio of medians | target |
| --- | --- | --- | --- | --- |
| Flood: user time for each request, µs | 30.4; 31.1; 32.5 | 35.1; 33.9; 32.8 | **1.09** | 0.6 |
| Flood: kernel time for each request, µs | 42.3; 43.5; 43.2 | 41.9; 41.4; 40.9 | 0.96 | |
| Flood: p50, ms | 1.86; 2.05; 2.18 | 1.75; 1.69; 1.55 | 0.82 | 0.55 |
| Flood: p99.9, ms | 8.6; 13.6; 13.3 | 14.8; 11.9; 13.4 | 1.01 | 1.0 |
| Flood: cores | 6.03; 6.18; 6.28 | 6.39; 6.25; 6.11 | 1.01 | 1.1 |
| Normal load: user time for each request, µs | 105; 106; 103 | 105; 105; 107 | 1.00 | |
| Normal load: p50, ms | 2.05; 2.00; 2.02 | 2.02; 2.02; 2.10 | 1.00 | 0.8 |
| Normal load: cores | 3.19; 3.14; 3.09 | 3.08; 3.03; 3.08 | 0.98 | 0.7 |

**The rebuild made nothing faster.** It runs 10 to 16% fewer lines, and takes 9% more user time. These runs can't part its share from that of the missing rest, which makes more and smaller turns.
The other suspects are the larger entries, the end of prefetching and the plain codec. The quicker median may owe something to the new plant, whose simulators nap.

A request costs over three times the user time at the normal load that it does in a flood. So we suppose that most of it goes on turns and cold caches, and that fewer wake-ups would gain more than fewer lines.

## The size of the code

This is the size before [the rebuild](what-the-new-path-still-runs.md). The rules were meant to leave less code and fewer timing constants, and **they didn't.** These are the lines under `src`, without tests and the testing crates.

| | lines, against 0.6.0 |
| --- | --- |
| `session`, `backlog` and `shard` | -296 |
| `controller` | +257 |
| The rest of the logic | +336 |
| The formats | +522 |
| The system crates | +944 |
| The auditor | +1,491 |
| The other tools and the commands | +447 |
| **In all** | **+3,701, or 3%** |

Named constants of type `Duration` went from 323 to 330.

The prototype of the first three rules had removed 860 lines, and we took that for the result. It lacked the list of unprobed hosts, the budget for probes and the advice in `status`, which took most of that back.
A refusal needs a setting, a check, a note in the chain and a message, and together those are as long as the guess that they replace. The second connection and the readers of breaks are new, and replaced almost nothing.

## After the work on speed

Commit 2e375187 has [no rests and a shared thread](loops-share-a-thread.md), and [the timetable](timetable.md). It ran in turn with 0.6.0, three times each, on an idle machine with 32 AMD EPYC cores and one disk.
Both were built as a release is, and met the same simulators. Answers were checked, and logs were not. **Only a flood's cores meet their target.**

| | 0.6.0 | 2e375187 | ratio of medians | target |
| --- | --- | --- | --- | --- |
| Halls on three nodes of two cores | 2; 1.75; 2.25 | 2.5; 2.5; 2.5 | 1.25 | 2 |
| The same with legacy controllers | 1.25; 1; 1 | 1.5; 1.25; 1.5 | 1.5 | 2 |
| A hall's flood: p50, ms | 1.64; 1.65; 1.57 | 1.09; 1.11; 1.05 | 0.66 | 0.55 |
| Its p99.9 | 10.2; 7.6; 8.1 | 10.7; 12.2; 9.8 | **1.33** | 1.0 |
| Its cores | 5.53; 5.44; 5.36 | 5.98; 5.97; 5.97 | 1.10 | 1.1 |
| A normal hall: p50 | 1.89; 1.90; 1.80 | 1.56; 1.56; 1.53 | 0.83 | 0.8 |
| Its cores | 2.57; 2.60; 2.33 | 2.10; 2.08; 2.02 | 0.81 | 0.7 |
| 27 nodes, 150,000 writes: p50 | 12.3; 12.4; 11.5 | 13.4; 12.4; 12.5 | 1.02 | 0.6 |
| Their cores | 11.3; 11.6; 11.2 | 13.4; 12.5; 12.2 | **1.11** | 0.7 |
| Their lost writes, % | 0.012; 0.007; 0.009 | 0.013; 0.001; 0.017 | | 0.01 at most |
| 27 nodes, normal load: p50 | 9.7; 10.3; 10.0 | 10.8; 10.2; 10.4 | 1.04 | 0.6 |
| Their cores | 7.75; 7.80; 7.68 | 8.12; 8.27; 8.42 | **1.07** | 0.7 |

- **The gain in capacity is in polls.** A climb allows 0.01% of either to be lost. At 2.5 halls 0.6.0 lost no write and 0.04 to 0.24% of the polls, and the new code up to 0.003% of the writes and no poll, at twice the median.
- **Past its capacity the new code loses more writes.** At 3 halls it lost 0.5 to 2.3%, against 0.3% in the one run of 0.6.0. At 1.75 legacy halls it lost 0.12 to 0.44%, against 0.007% in one run, which lost a tenth of the polls instead.
- **At 3.5 halls each run had one to three findings,** and the script doesn't say of what kind. We suppose that they are the late writes of [the timetable's entry](timetable.md#what-it-costs). 0.6.0 wasn't run at that load.
- Crowded nodes still rest and have one loop, so nothing here helps the 27. We suppose that the new features account for their further CPU.

Ten busy cores that lost 1% of the peers' packets lost 19 to 26% of a flood's writes with the timetable, 12% without it and 6% under 0.6.0. Those few runs shared their machine with builds, and should be repeated on an idle one.
