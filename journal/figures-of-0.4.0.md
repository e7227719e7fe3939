# What the fixes of 0.4.0 cost

Three alternating runs of 49e09ef and d394401, on one otherwise idle machine with 32 cores. Both were built with thin LTO and 16 units of code generation, and nothing was tuned.
The commands are those of [the manual](../docs/performance.md). Each cell lists the three runs in order. Every run's verdict was clean.

## A hall's flood, 10 s

| | 49e09ef | d394401 |
| --- | --- | --- |
| Median, ms | 1.51, 1.47, 1.53 | 1.53, 1.59, 1.62 |
| 99th percentile, ms | 2.64, 2.56, 2.58 | 3.39, 3.38, 3.81 |
| 99.9th percentile, ms | 7.04, 5.66, 4.89 | 8.32, 6.43, 9.79 |
| Slowest, ms | 13.8, 11.0, 9.0 | 18.7, 12.9, 17.5 |
| Cores | 5.37, 5.24, 5.50 | 5.49, 5.43, 5.55 |
| Writes or polls lost | none | none |

The 99th percentile rose by about 0.8 ms in every run. We did not measure each fix by itself. The likeliest cause is that of bug 109: a write now waits for its
station's earlier polls, as the manual had always said.

## A lost leader

This is what the other nodes' stations lost, in ms of their writes, as the median and the worst of four faults.

| | 49e09ef | d394401 |
| --- | --- | --- |
| Paused, with a source address | 1.3/1.6, 1.8/2.1, 2.1/2.1 | 2.1/2.1, 2.1/2.4, 1.8/2.4 |
| Killed, with a source address | 1.9/2.3, 1.8/1.9, 1.7/1.9 | 1.5/2.7, 1.6/2.0, 1.6/2.4 |
| Paused, without | 1.6/2.1, 1.3/1.3, 1.6/2.7 | 46/60, 40/68, 43/46 |
| Killed, without | 1.6/1.9, 1.6/3.2, 1.8/1.8 | 156/170, 116/154, 152/284 |
| Longest gap at a controller, with | 59, 99, 69 | 123, 59, 85 |
| Longest gap at a controller, without | 85, 57, 68 | 1,041, 1,038, 1,041 |

The cost without a source address is that of bug 31. A hold used to end when the old leader's machine answered a ping, which says nothing of the path on which its write lies.
