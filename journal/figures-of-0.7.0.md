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

## The release

Commit 433bc5a2 ran in turn with 0.6.0 and the first version, d639862, in three rounds on an idle virtual machine with 32 AMD EPYC cores and one disk. Later commits changed only a timer and the limit of a stop.
It was built with `--profile production`, whose fat LTO matches 0.6.0's release build. *Thin* is the same commit from `cargo build --release`. All gates met that commit's simulators over loopback, with the fence on. Answers were checked, and logs were not.

**Of the targets for speed, only the 27 nodes' losses are met. The nodes take 4 to 11% more CPU than 0.6.0 at every load.** Medians are shorter, and a flood's is a third shorter.

| | 0.7.0 | 0.6.0 | ratio of medians | target | met |
| --- | --- | --- | --- | --- | --- |
| Halls on three nodes of two cores | 2.25; 2; 2 | 2; 1.75; 2 | 1.0 | 2 | no |
| The same with legacy controllers | 1.25; 1.5; 1.25 | 1; 1; 1 | 1.25 | 2 | no |
| A hall's flood: p50, ms | 1.07; 1.01; 1.04 | 1.53; 1.62; 1.51 | 0.68 | 0.55 | no |
| Its p99.9 | 7.9; 10.0; 10.0 | 7.7; 9.6; 10.0 | 1.04 | 1.0 | no |
| Its cores | 5.91; 5.84; 5.93 | 5.31; 5.40; 5.22 | **1.11** | 1.1 | no |
| A normal hall: p50 | 1.51; 1.55; 1.51 | 1.84; 1.94; 1.82 | 0.82 | 0.8 | no |
| Its p99.9 | 4.8; 5.4; 5.0 | 4.4; 4.5; 4.3 | **1.14** | | |
| Its cores | 2.57; 2.66; 2.56 | 2.48; 2.63; 2.39 | 1.04 | 0.7 | no |
| 27 nodes, 150,000 writes: p50 | 12.2; 11.1; 11.4 | 12.4; 11.7; 12.2 | 0.93 | 0.6 | no |
| Their p99.9 | 26; 21; 22 | 30; a lost write; 23 | 0.73 | | |
| Their cores | 12.7; 11.7; 12.4 | 11.6; 11.2; 11.9 | **1.07** | 0.7 | no |
| Their lost writes, % | 0.0008; 0.0029; 0.0003 | 0.020; 0.142; 0.011 | | 0.01 at most | yes |
| 27 nodes, normal load: p50 | 9.0; 8.6; 9.3 | 10.2; 10.2; 10.2 | 0.88 | 0.6 | no |
| Their p99.9 | 18; 18; 20 | 20; 20; 22 | 0.89 | | |
| Their cores | 8.17; 7.70; 8.18 | 7.88; 7.65; 8.10 | 1.04 | 0.7 | no |
| Their lost writes, % | 0; 0; 0.0016 | 0; 0.0008; 0 | | 0.01 at most | yes |

No gate lost a write or a poll at a hall's two loads, and only the first version's climbs had findings. Commit 2e375187 had a normal hall at 0.81 of 0.6.0's cores, and that gain is gone. We didn't trace that, and suspect the later limits on [the shared thread](loops-share-a-thread.md).

### The other gates

| | thin | the first version | the model gate | HAProxy |
| --- | --- | --- | --- | --- |
| A hall's flood: p50, ms | 1.09; 1.15; 1.05 | 1.94; 2.06; 1.96 | 1.22; 1.26; 1.22 | 0.09; 0.10; 0.09 |
| Its p99.9 | 8.1; 14.0; 8.8 | 8.3; 12.5; 8.5 | 4.1; 6.3; 5.5 | 1.8; 2.4; 2.4 |
| Its cores | 5.99; 6.10; 5.99 | 4.32; 4.62; 4.32 | 3.80; 3.82; 3.79 | 3.06; 3.10; 2.97 |
| A normal hall: p50 | 1.53; 1.64; 1.54 | 1.40; 1.43; 1.44 | 0.84; 0.85; 0.86 | 0.11; 0.11; 0.11 |
| Its p99.9 | 4.6; 4.9; 4.8 | 3.8; 3.9; 3.9 | 4.8; 4.9; 6.5 | 2.4; 0.8; 1.0 |
| Its cores | 2.65; 2.82; 2.68 | 2.63; 2.72; 2.65 | 1.43; 1.52; 1.52 | 0.90; 0.93; 0.91 |
| 27 nodes, 150,000 writes: p50 | 11.8; 11.2; 11.6 | 9.2; 6.8; 7.9 | | |
| Their cores | 13.0; 11.4; 12.7 | 20.2; 20.8; 20.6 | | |
| Their lost writes, % | 0.0001; **0.047**; 0.0096 | 1.15; 1.63; 0.57 | | |
| 27 nodes, normal load: p50 | 9.5; 9.4; 9.5 | 5.3; 4.8; 5.0 | | |
| Their cores | 8.61; 8.28; 8.60 | 18.7; 18.8; 18.9 | | |
| Their lost writes, % | 0.007; 0; 0.004 | 0.014; 0.015; 0.004 | | |
| Halls on three nodes of two cores | | 2; 2; 1.75 | | |

These are the release's medians over each of theirs:

| | the first version | the model gate | HAProxy |
| --- | --- | --- | --- |
| A hall's flood: p50; p99.9; cores | 0.53; 1.18; 1.37 | 0.85; 1.8; 1.56 | 11; 4.2; 1.93 |
| A normal hall: p50; cores | 1.06; 0.97 | 1.77; 1.69 | 14; 2.8 |
| 27 nodes, 150,000 writes: p50; cores | 1.44; 0.60 | | |
| 27 nodes, normal load: p50; cores | 1.80; 0.43 | | |
| Halls on three nodes of two cores | 1.0 | | |

**So a node still carries no more than the first version did.** Past that load it loses far fewer writes, and crowded nodes take about half the CPU and wait longer.

Thin LTO costs 1 to 5% more CPU and 2 to 5% on the median. Its clean build took 115 s once the crates were fetched, against a target of three minutes. The production build took 514 s beside two other builds.

### The climbs' last rungs

A rung lasts 4 s, and holds if it loses at most 0.01% of its writes and of its polls. A climb ends after two misses in a row. With pipelines, those of 0.7.0 and 0.6.0 began at 1.25 halls, and the others at 0.75. A dash is a rung that its climb didn't reach.

| halls | gate | writes lost, % | polls lost, % | p50, ms |
| --- | --- | --- | --- | --- |
| 2 | 0.7.0 | none | none | 5.8; 5.8; 4.9 |
| | 0.6.0 | none | 0; 0.22; 0 | 3.4; 5.3; 4.7 |
| | The first | 0; 0.004; 0.062 | 0; 0.001; 0.001 | 3.3; 3.3; 5.0 |
| 2.25 | 0.7.0 | 0; **0.047; 0.21** | 0.004; **2.7**; 0.002 | 7.7; 9.5; 8.3 |
| | 0.6.0 | none | 0.083; 0.055; 0.26 | 4.9; 5.5; 5.4 |
| | The first | 3.8; 4.2; 7.4 | 0.010; 0.004; 0.008 | 5.3; 5.0; 6.0 |
| 2.5 | 0.7.0 | **0.085; 0.21**; 0 | 0.027; 1.7; 0.020 | 8.1; 9.5; 7.9 |
| | 0.6.0 | 0; -; 0 | 0.18; -; 0.71 | 5.6; -; 6.9 |
| | The first | 8.1; 16; - | 0.010; 0.045; - | 7.4; 9.3; - |
| 3 | 0.7.0 | 2.0; -; - | 13; -; - | 11.8; -; - |
| Legacy, 1.25 | 0.7.0 | 0.001; 0; 0 | none | 2.2; 1.8; 2.7 |
| | 0.6.0 | none | 0.13; 0.019; 0.31 | 2.8; 2.4; 2.5 |
| Legacy, 1.5 | 0.7.0 | 0.004; 0; 0 | 0.48; 0; 0.12 | 7.6; 3.5; 4.8 |
| | 0.6.0 | 0.030; 0.29; 0.32 | 1.8; 1.5; 4.4 | 4.6; 3.8; 7.2 |
| Legacy, 1.75 | 0.7.0 | 0.072; 0.17; 0.094 | 0.16; 1.1; 13 | 8.7; 9.2; 12.9 |
| Legacy, 2 | 0.7.0 | -; 0.11; - | -; 19; - | -; 13.2; - |

**Just past its capacity, 0.7.0 loses writes where 0.6.0 lost only polls.** One climb also lost 0.008% of the writes at 1.75 halls. With legacy controllers it is the better in both.

### A longer flood

One flood of 207 s with the thin build lost none of 3,433,308 writes and 13,748,782 polls, and no write was late. Its p50 was 1.21 ms and its p99.9 was 9.98 ms, on 6.25 cores.
At each fifth of the run, the largest node had 82, 140, 194, 196 and 198 MiB. An earlier version had reached 166 MiB after ten minutes.

**The target of ten minutes wasn't tried on this code, and its disk wear wasn't measured.** The manual's figure for wear is from an earlier version.

### With the shared thread back

Commit 433bc5a2 had [ended all sharing of threads by mistake](first-second-of-a-flood.md#bursts-on-two-cores). Commit 0acde749 mends that, and ran a hall's two loads again by `compare.py`, in turn with 0.6.0 on another such machine. Both had fat LTO, and nothing was lost.
**These are the release's figures for a hall.** The climbs and the 27 nodes never share a thread, so their figures above stand.

| | 0.6.0 | 0acde749 | ratio of medians | target |
| --- | --- | --- | --- | --- |
| A flood: p50, ms | 1.73; 1.70; 1.68 | 1.18; 1.31; 1.19 | 0.70 | 0.55 |
| Its p99.9 | 10.2; 10.7; 9.7 | 11.5; 16.3; 13.6 | **1.33** | 1.0 |
| Its cores | 5.57; 5.61; 5.61 | 6.06; 6.26; 6.16 | 1.10 | 1.1 |
| The normal load: p50 | 1.94; 1.97; 1.87 | 1.61; 1.65; 1.62 | 0.84 | 0.8 |
| Its cores | 2.62; 2.70; 2.51 | 2.20; 2.22; 2.23 | 0.85 | 0.7 |

The mistake made a useful trial. Without sharing, the flood's p99.9 was 1.04 of 0.6.0's and a normal hall's cores 1.04. With it, they were 1.33 and 0.85, much as in the series before.
So the shared thread probably does lengthen a sudden flood's tail, which our shorter runs were too noisy to show. Neither choice lost a write on these nodes. We kept the one that saves CPU all day, and it is a close call.
