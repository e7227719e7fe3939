# Timing the tools on a small and a large plant

Only the request path had benchmarks. A model timed the other interfaces on a release build, with 3 cells on 3 nodes, and with 380 cells on 27 nodes and 4,000 writes a second.
All nodes shared one machine, whose load average was 130 on 32 cores. Searches and the console run at low priority, so their wall times say more about that machine than about qgate. Each range is of three runs, after a minute or so of history.

| | 3 cells, s | 380 cells, s | its CPU at 380 cells |
| --- | --- | --- | --- |
| `status` | 0.13-0.19 | 0.44-0.68 | 0.28 s in the command |
| A scrape of the metrics | under 0.01 | 0.05-0.08 | |
| The console's Plant page | under 0.01 | 1.7-3.3 | |
| The console's Cell page | 0.01 | 0.9-2.1 | |
| `log --plant --last 100` | 0.22-0.40 | 6.0-8.3 | 0.3 s on each node, and 0.85 in the command |
| `log --plant --register N` | 0.24-0.26 | 2.6-5.0 | 0.1 s on each node |
| `state --hall`, which printed 4 and 60 MB | 0.85-1.3 | 11-14 | 3.7 s in the command |
| `verify`, of three folders | 0.18-0.24 | 1.3-1.4 | 1.9 s |
| `verify`, of all 27 | | 7.5-10 | 15 s |
| `doctor` | 0.38-0.45 | 3.8-5.0 | 1.1 s in the command |
| `apply` | 0.41-0.50 | 8.8-11 | 0.45 s on each node, and 0.7 in the command |

## The gap that was mended

`apply` is the one whose cost on each node grows with the whole plant, and not with that node's share or with the answer. A profile of six nodes' supervisors showed:

| share | work | what was done |
| --- | --- | --- |
| 27% | Parsing the roster, which five readers each load for themselves | A thread keeps the last one that it parsed. Handing one roster to all five would be cleaner, and changes five interfaces. |
| 24% | Writing the plant out, twice for its fingerprint and once for a file | The console's fingerprint waits until a page asks, and the controllers' defaults are made once. |
| 25% | Opening each cell's chain twice, for the notes about its rules | Nothing. The length of the signed part is at hand, but an equal, earlier note beyond it would pass for the new one. |

The first two went in together, so their gains by themselves are known only from that profile. These are three applies of each debug build, on 380 cells:

| | a node's supervisor, ms of CPU | the command's user time, s | wall time, s |
| --- | --- | --- | --- |
| Before | 338, 355, 371 | 0.78, 0.83, 0.79 | 6.4, 7.3, 9.0 |
| After | 221, 232, 246 | 0.58, 0.60, 0.63 | 5.9, 5.5, 5.6 |

## Against 0.6.0, on quiet cores

Before 0.7.0 a model timed them again, on ten cores that nothing else used. Both programs were built without LTO, and their folders were in memory, so no figure includes a disk. Each range is of three runs, in seconds, and the two programs did not alternate.

| | 0.6.0 | 0.7.0 | 0.6.0 | 0.7.0 |
| --- | --- | --- | --- | --- |
| **Under load, with seconds of history** | **3 cells** | | **380 cells on 27 nodes** | |
| `status` | 0.05-0.10 | 0.04-0.10 | 0.19-0.22 | 0.21-0.26 |
| `apply` | 0.27-0.31 | 0.27-0.31 | 1.9-2.2 | 2.0-2.3 |
| `log --plant --last 100` | 0.14-0.20 | 0.10-0.15 | 0.75-0.76 | 0.77-0.84 |
| `log --plant --register 7` | 0.10-0.16 | 0.10-0.20 | 0.41-0.54 | 0.52-0.60 |
| `verify`, of three folders | 0.05-0.06 | 0.06-0.07 | 0.13-0.14 | 0.19-0.34 |

| four idle cells with 1.2 million writes | 0.6.0 | 0.7.0 |
| --- | --- | --- |
| An empty node catches up | 0.86-0.99 | 1.1-1.2 |
| `verify`, of three folders | 1.1-1.2 | 0.59-0.77 |
| `log --plant --last 100` | 0.30-0.38 | 0.25-0.33 |
| `log --plant --register 7` | 0.93-1.2 | 0.78-0.97 |
| `state`, of 41,000 addresses | 0.90-1.8 | 1.0-1.5 |

We had expected `--last 100` to be the worst, but its 6 to 8 s above were mostly that machine's load. A day's history was not tried.

## A search of an overload

The worst gap showed by accident. One history was made on a starved machine, so that most of its writes were dropped or had no receipt. That is just the time that an operator searches.
0.6.0 then took 22 to 25 s to find one register among 2 million writes, which is 14 times as long for each write as on a healthy history.

To mark retries, each page followed every unanswered command of the minute before it, though it needs only those of its own lines. And an overload puts a run's outcomes into several later runs, which a cache of four lost before the next page needed them.

| seconds of CPU for `--register 7` in 3 million such writes | through the nodes | in a folder |
| --- | --- | --- |
| Before | about 120 | 107 |
| A page follows only its own commands | 44 | 13 |
| And the outcomes of 16 more runs are kept, at about 3 MB | 19 | not measured |

The lines were the same in the one cell where they were compared, and a healthy history takes as long as before.

## What is left

- A search of several cells through a node takes three times the CPU of one search for each, if they have 1,250 writes a second and all lines match. Each slice decodes the minute before it again, to mark retries. Keeping that minute would take memory from the searches' budget.
- A search for the plant's newest 100 writes gets 100 from every cell. Asking for a few first would save most of that.
- Every command that uses TLS begins with up to 80 ms of CPU, in which a profile shows AWS-LC gathering entropy from timing jitter. That is over half of a small plant's `status`. The library has a build switch for it, which wasn't tried.
- While that machine was overloaded, `verify` of the 27 live folders said `NOT PROVED`, since signatures were over 30 s behind. It passed once the load had ended. That the signing threads were starved is supposed, and not shown.
