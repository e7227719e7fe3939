# What the fixes of 0.4.0 cost

Three alternating runs of 49e09ef and d394401, on one otherwise idle machine with 32 cores. Both were built with thin LTO and 16 units of code generation, and nothing was tuned.
The commands are those of [the manual](../docs/reference/performance.md). Each cell lists the three runs in order. Every run's verdict was clean.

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

## After the later fixes

Three more alternating runs compared 49e09ef with 2c64596, by the same method on a machine of the same kind. Every verdict was clean.
The flood runs without the logs, so its verdict covers only what the stations and controllers saw.

### The flood

| | 49e09ef | 2c64596 |
| --- | --- | --- |
| Median, ms | 1.62, 1.61, 1.47 | 1.68, 1.63, 1.61 |
| 99th percentile, ms | 3.04, 3.01, 2.50 | 4.00, 4.19, 3.46 |
| 99.9th percentile, ms | 7.36, 6.33, 5.73 | 9.79, 11.01, 7.52 |
| Slowest, ms | 18.4, 15.0, 10.4 | 17.0, 20.2, 14.1 |
| Cores | 5.63, 5.58, 5.21 | 5.76, 5.61, 5.59 |
| Writes or polls lost | none | none |

The 99th percentile is 1.0 to 1.2 ms above that of 49e09ef in each pair of runs. Two runs of 49e09ef were themselves slower than before,
so these runs don't show whether the later fixes added to the cost.

### The other nodes' stations

The first four rows give the ms of writes lost in the cells that the node led, as the median and the worst of four faults.

| | 49e09ef | 2c64596 |
| --- | --- | --- |
| Paused, with a source address | 1.3/1.8, 1.8/2.4, 2.1/2.1 | 1.6/1.6, 1.8/3.2, 2.1/2.1 |
| Killed, with a source address | 1.6/1.9, 1.3/1.3, 1.1/1.3 | 1.9/2.3, 2.4/2.6, 2.6/2.7 |
| Paused, without | 1.6/2.1, 1.6/2.4, 1.3/1.3 | 40/65, 48/52, 59/69 |
| Killed, without | 1.6/2.1, 1.6/1.9, 1.0/1.2 | 176/177, 224/235, 159/261 |
| Longest gap at a controller in ms, with | 72, 57, 138 | 65, 97, 82 |
| Longest gap at a controller in ms, without | 98, 51, 76 | 1,041, 1,041, 1,042 |
| Polls lost, with | 0, 2, 0 | 0, 0, 0 |
| Polls lost, without | 0, 0, 0 | 0, 0, 721 |

In the third run of 2c64596 without a source address, these stations also lost 58 writes in cells that the killed node only followed. The worst kill cost 7.9 ms there.
No other run lost a write of theirs in such cells, and we did not find out why this one did.

### The failed node's own stations

This is the longest unbroken run of lost writes to one controller, in ms, in the runs with a source address.

| | 49e09ef | 2c64596 |
| --- | --- | --- |
| Paused for 300 ms | 314, 321, 320 | 362, 372, 405 |
| Killed and restarted | 723, 727, 699 | 907, 807, 852 |

The outage is 48 to 85 ms longer after a pause, and 80 to 184 ms longer after a kill. We did not trace either to a fix.

## After bug 406

Three more alternating runs compared 49e09ef with 628560c, both with thin LTO. Every verdict was clean, and no flood lost a write or a poll.

| | 49e09ef | 628560c |
| --- | --- | --- |
| Flood: median, ms | 1.49, 1.46, 1.46 | 1.59, 1.53, 1.60 |
| 99th percentile, ms | 3.17, 2.43, 2.48 | 3.28, 3.36, 3.49 |
| 99.9th percentile, ms | 8.10, 5.02, 6.43 | 6.75, 9.09, 7.55 |
| Cores | 5.21, 5.15, 5.20 | 5.42, 5.38, 5.55 |
| Paused, with a source address | 1.1/2.4, 1.6/1.9, 1.8/1.8 | 2.1/2.4, 2.6/2.6, 1.3/1.3 |
| Killed, with a source address | 1.0/1.6, 1.3/1.6, 1.1/1.6 | 1.3/1.9, 2.1/2.1, 1.5/2.7 |
| Paused, without | 1.3/1.3, 1.3/1.3, 0.8/0.8 | 52/52, 60/65, 47/75 |
| Killed, without | 0.8/2.1, 1.3/1.3, 1.1/1.9 | 103/134, 158/173, 167/173 |
| Polls lost, with | 0, 0, 0 | 42, 218, 606 |
| Polls lost, without | 0, 0, 0 | 0, 5, 244 |

Most of the lost polls were in cells that the failed node only followed, where a fault should cost nothing.
Builds without LTO of an hour earlier were slower: a 99th percentile of 5.4 to 7.3 ms and a 99.9th of up to 13.4 ms, against 2.6 to 3.0 and 9.3 for 49e09ef.

## Why those polls were lost

We first blamed the fixes between 2c64596 and 628560c, since the earlier commit had lost none with a source address. On another machine it lost 14, 520 and 919.
The losses lay on one node at a time, across dozens of connections, and spared the writes. That is how [polls give way](../docs/reference/limits.md#queues-and-overload) when a loop falls behind.

Builds without LTO then printed a line for each poll that was refused for that reason, in three alternating runs with a source address on a busier host.

| | 49e09ef | 74c3cae |
| --- | --- | --- |
| Polls that the other nodes' stations lost | 269, 536, 0 | 3,709, 4,681, 8,151 |
| Polls that those nodes refused as overload | 269, 536, 0 | 3,709, 4,681, 8,137 |
| The nodes' CPU seconds outside the kernel | 37, 36, 35 | 48, 46, 47 |

So no rule loses them by mistake. The two nodes that are left do the work of three, and the fixes have used up the margin for that at the top of a flood.
The printing adds to the load, so these counts are worse than those of the program as it is. In the last run, those stations also lost 31 writes in cells that a killed node only followed.

## After the last fix

Three alternating runs compared 49e09ef with 2951c55, both with thin LTO. Every verdict was clean, and no flood lost a write or a poll. No cell that the failed node only followed lost a write of the other nodes' stations.

| | 49e09ef | 2951c55 |
| --- | --- | --- |
| Flood: median, ms | 1.53, 1.58, 1.59 | 1.69, 1.79, 1.57 |
| 99th percentile, ms | 2.59, 2.70, 2.72 | 3.94, 4.80, 3.90 |
| 99.9th percentile, ms | 7.78, 6.85, 7.52 | 8.38, 10.49, 10.81 |
| Cores | 5.37, 5.52, 5.55 | 5.69, 5.89, 5.55 |
| Paused, with a source address | 2.1/2.4, 1.3/2.1, 1.9/3.2 | 1.8/3.1, 1.6/2.1, 2.1/2.4 |
| Killed, with a source address | 1.9/2.1, 0.8/1.8, 1.8/2.4 | 1.6/1.8, 2.6/3.5, 1.9/2.1 |
| Paused, without | 1.3/1.6, 1.8/2.4, 1.9/2.1 | 67/69, 54/67, 54/71 |
| Killed, without | 1.3/2.0, 1.6/2.3, 0.8/1.2 | 186/267, 104/168, 149/231 |
| Polls lost, with | 0, 0, 0 | 69, 5, 298 |
| Polls lost, without | 0, 0, 69 | 2,579, 44, 84 |
| The paused node's own outage in ms, with | 319, 312, 316 | 384, 395, 362 |
| The killed node's | 751, 693, 676 | 1,019, 907, 893 |
