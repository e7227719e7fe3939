# What the fixes of 0.6.0 cost in a flood

Commit f87a143e has the fixes of all the worst bugs. It ran `qgate plant run --preset hall-flood --seconds 10` in turn with 53f97479, on an otherwise idle machine of 32 AMD EPYC cores.
Both were release builds without LTO and with 16 code units, so neither matches [the manual's figures](../docs/reference/performance.md). The skew was 0.3, the controllers took 50 to 150 µs, and a flush 0.11 to 0.15 ms at the median.

| three runs | 53f97479 | f87a143e |
| --- | --- | --- |
| Median, in ms | 1.90, 1.81, 1.93 | 1.93, 1.92, 2.13 |
| 99.9th percentile, in ms | 9.28, 7.55, 12.48 | 10.11, 10.49, 13.57 |
| Cores | 6.12, 5.98, 6.09 | 6.11, 6.13, 6.29 |
| Memory, in MiB | 206, 204, 209 | 205, 215, 219 |
| Lost writes and polls | 0 | 0 |

Every verdict was clean. The new code's tail was longer in each pair, by 0.8 to 2.9 ms, which is within the old code's own spread. In its third run the host kept the machine waiting for 3.3 s, against at most 0.6 s in the others.

## After the second set of fixes

Commit 10c439b8 was timed against 53f97479 in the same way. The medians were not kept.

| three runs | 53f97479 | 10c439b8 |
| --- | --- | --- |
| The worst cell's 99.9th percentile, in ms | 11.4, 13.8, 13.3 | 20.7, 14.9, 14.7 |
| Cores | 5.98, 5.98, 6.03 | 6.12, 6.12, 6.19 |
| Memory, in MiB | 201, 207, 199 | 214, 216, 209 |
| Lost writes and polls | 0 | 0 |

This time every run of the new code had a longer tail than every run of the old. Nobody has traced that to a fix.

## Outages

Commit d5f63079 and 53f97479 took turns at four pauses and four kills of a leading node, in a hall's flood with source addresses. The builds were as above, and the command is the one in [the manual](../docs/reference/performance.md#faults).

| three runs | 53f97479 | d5f63079 |
| --- | --- | --- |
| Pause: ms of the other nodes' stations' writes lost, median | 2.9, 3.9, 1.6 | 3.5, 2.4, 3.7 |
| The same, worst fault | 4.0, 7.9, 4.2 | 3.9, 5.1, 9.3 |
| Kill: median | 3.1, 2.1, 2.9 | 2.7, 2.9, 2.3 |
| The same, worst fault | 3.5, 3.7, 3.1 | 4.1, 3.2, 3.1 |
| Longest gap at a controller, in ms | 106, 72, 66 | 68, 77, 123 |
| The killed node's own stations' longest outage, in ms | 1,020, 916, 981 | 1,062, 1,011, 1,057 |
| Polls unanswered, in % | 7.4, 6.9, 7.4 | 7.6, 7.3, 7.6 |
| Cores | 5.78, 5.75, 5.64 | 5.79, 5.78, 5.80 |
| Memory at the peaks, in MiB | 305, 305, 316 | 330, 337, 341 |

Every verdict was clean. A failover costs what it did. A killed node serves its own stations 40 to 100 ms later than before, and the nodes take 8 to 10% more memory.

## After the last fixes

Commit 0a05af6c and 53f97479 took turns at the manual's command, both built by `cargo build --release`. A flush took 0.13 to 0.16 ms at the median.

| three runs | 53f97479 | 0a05af6c |
| --- | --- | --- |
| Median, in ms | 1.61, 1.51, 1.58 | 1.66, 1.61, 1.65 |
| 99.9th percentile, in ms | 12.54, 8.64, 7.55 | 11.20, 7.97, 8.77 |
| Cores | 5.60, 5.42, 5.54 | 5.79, 5.53, 5.54 |
| Memory, in MiB | 205, 198, 202 | 204, 207, 208 |
| Lost writes and polls | 0 | 0 |

The median is 0.05 to 0.1 ms longer in each pair. The longer tail of the earlier comparison didn't show.
