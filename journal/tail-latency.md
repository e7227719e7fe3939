# The tail of a healthy flood

## Problem
A hall's flood had a p99.9 anywhere from 8 to 35 ms, and 2 of 8 short healthy runs lost writes. The highest rate,
77,000 writes a second, was set by the same tail.

We suspected the sealers, whose rounds start together on one disk; the tick, which gives a one-at-a-time controller
one request a turn; and loops sharing a core with other threads. Commit 095577b has a switch
for each variant, and reports every turn, wait and flush over 2 ms.

## The losses: a core that was slow, though nothing else ran on it
Laid out in 20 ms steps, the losses came in spells of 100 to 400 ms. In each, one thread was slow: a loop of one node,
then of another, then the generator. Its turns took 2 to 8 ms. Most spells had no sealing round and no slow flush, and
in the quiet runs the loops had hardly waited for a core. So none of the three suspects fitted.

A profile of the slow milliseconds alone showed the kernel's completion of disk writes inside the loop's own samples.
The virtual disk has one queue, and all its interrupts went to core 31, where the slow loop was. The scheduler left it
there, since nothing was queued behind it.

A node now gives up the cores that its disk interrupts (`crates/node/src/cores.rs`). `qgate plant run` does the same for the
simulators and for a rival gate. It has a price: the flush measured before a run rose from 0.14 to about 0.2 ms,
probably because the flushing thread can no longer sit on that core.

## Variants
A hall's flood for 4 s on 32 idle cores, in turn. "Off" keeps everything off that core. "First" serves controllers at
the start of a turn too. "Glance" asks `epoll` again between the steps of a turn.

| variant | p50, ms | p99.9, ms | lost | cores |
| --- | --- | --- | --- | --- |
| As it was | 2.1-2.4 | 21.5, 15.9, infinite twice | 0, 0, 124, 551 | 4.7-5.2 |
| Data in memory | 1.9 | 16.1 | 0 | 4.9 |
| Only the nodes off | 2.4 | 29.1 | 14 | 5.2 |
| Off | 2.3-2.5 | 26.0, 19.2, 17.0 | 2, 0, 0 | 5.1-5.3 |
| Off, the tick lifted after 4 answers in place of 16 | 2.0 | 23.4 | 0 | 5.6 |
| Off, glance | 2.2 | 21.1 | 5 | 5.2 |
| Off, first | 2.2-2.9 | 15.8, 21.0, 13.3 | 0 | 5.2-5.3 |
| **Off, first, glance** | 2.1-2.3 | 15.9, 16.8, 20.5 | 0 | 5.2-5.3 |
| and a scheduler slice of 300 µs | 2.0-2.1 | 17.9, 12.0 | 0 | 4.9-5.2 |
| and each loop pinned to a core | 2.1 | 12.6 | 0 | 5.3 |
| and a tick of 300 µs | 2.3 | 12.4 | 0 | 5.0 |
| and gaps of 500 and 0 µs | 1.6-1.7 | 13.9, 13.3, 17.9 | 0 | 5.1-5.6 |
| and three loops | 2.1-2.3 | 8.0, 10.2, 7.7 | 0 | 5.7-6.1 |

Writes alone, one run each:

| writes a second | loops | lost, as it was | off | off, first | off, first, glance |
| --- | --- | --- | --- | --- | --- |
| 100,000 | 2 | 20,460 | 11,019 | 27,590 | 603 |
| 130,000 | 2 | | | 61,193 | 34,926 |
| 170,000 | 4 | | 44,779 | | 3,010 |

With controllers that take 16 requests at once, two loops carried 170,000 a second without a loss. So the highest rate
is set by how soon a one-at-a-time controller gets its next request, and only then by CPU.

## Choice
Off, first and glance. The kept version glances only while the loop is busy, and not after its last step. The shorter gaps
allow twice the flushes and more packets, which small machines run out of first. Pinning suits only a machine that is ours alone.

With the kept version, six floods of 10 s lost nothing and had a p99.9 of 5.8 to 9.8 ms. The highest rate was 95,000 a second.

## What we got wrong, and what is left
- Three loops seemed to halve the tail. In runs of 10 s they gave 7.6 and 8.5 ms, against 5.8 to 9.8 with two, for 0.9
  more cores. They mostly help the start of a run, which a short run overweights. The default stays at two.
- The single runs at 100,000 a second promised too much. Alternating with `baseline`, the new version lost 12,513, 167 and 41
  writes, and the old one 104, 103 and 1,834. That is no gain. The version just before this work did much worse than either in its
  one trial, so something after `baseline` may have cost capacity; we didn't look for it.
- On 5 ms disks one run lost 0.67%, where one before this work lost 0.10%. We don't know whether that is noise.
- The worst second is now nearly always the first, and the longest turns cluster in its first 50 ms. Cold memory and threads
  that the scheduler had packed onto few cores are the guesses. Neither was tested.
- The slowest flushes, of 4 to 13 ms, often came near a sealing round. Staggering the
  rounds wasn't tried: only in a benchmark do three nodes share a disk.
- The ten-minute flood that stalled after 409 s was not repeated. It wasn't a segment being closed, since the busiest cell had
  filled less than half of one.

## The long runs, repeated
On a077371, ten healthy minutes had no leader change, against 13 before. But 3,528 writes were dropped in the first second, and 956
more in five seconds from the 478th on. Both long runs were clean for about 400 s and then began to drop, so keeping off the
interrupt core wasn't the whole answer. Something that grows with the run is the next suspect, in the nodes or in the simulator's
own record files, which share the disk. Failover got no better: a pause cost a median of 67 writes.

## The tail, attributed
We listed every write over 5 ms with what the loops and the disk were doing then. Commit 306aad8 has switches for the
variants below, and 2e51166 for the last.

- **The first 80 ms** of a run have 120 to 860 such writes, which alone can set the p99.9 of a short run. Every thread, the generator's too,
  waits 3 to 8 ms for a core: this kernel packs an idle machine's threads onto few cores. The 3,528 drops of the first second are gone.
- **The rest** come with flushes of 2 to 6 ms on the disk that all three nodes share, about once a second, as the sealers' rounds do.

Six runs of 5 s each, in turn, on 32 idle cores:

| variant | p50, ms | p99.9, ms | cores |
| --- | --- | --- | --- |
| **As it is** | 2.0-2.1 | 7.3-10.5 | 4.6-5.0 |
| The sealer rests 3 ms between cells | 2.0-2.1 | 7.9-10.0 | 4.6-4.9 |
| Data in memory | 1.7-1.8 | 5.9-12.9 | 4.1-4.6 |
| A tick of 120 µs, with exact timers | 1.7-1.9 | 5.2-10.4 | 5.1-5.4 |
| Gaps of 500 and 0 µs | 1.6-1.7 | 8.7-18.4 | 5.2-5.4 |
| No tick and no gaps | 1.3-1.4 | 10.1-15.6 | 6.0-6.2 |
| Three loops, and a tick of 300 µs | 2.2-2.3 | 6.1-11.3 | 5.3-5.5 |

None has a better tail, and even the fastest median is above the target of 1 ms. Giving the nodes and the simulators cores of their own didn't help either.

We saw the sealer's renames take 3-4 ms on a file system mounted with `discard`, and took that for the cause. It wasn't: with no block
ever freed, six runs of 14 s gave 6.2-10.2 ms, against 6.1-9.3.

Ten-minute floods still drop writes in a few seconds of their second half, 197 in one run and 2,595 in another. In the first, the
loops' CPU use didn't grow and no turn was long, but the shared disk held flushes for 52 ms. What stalls it is unknown. Spells five seconds apart suggest the kernel's writeback.
On fd24023 and another host, ten minutes lost nothing, with a p99.9 of 5.8 ms. We had changed nothing aimed at it, so the host is the likelier cause.

## Twenty-seven nodes on one disk
The plant's flood on one machine loses 1 to 3% of its writes, and more than the baseline did. Commit fe1cc22 has switches for these trials, which were short and few.

| variant | lost | p99.9, ms |
| --- | --- | --- |
| Data in memory | 0 | 8.7 |
| No sealing, and 4 ms between flushes | 0 | 12.0 |
| 8 ms between flushes, 1 ms between packets, a tick of 800 µs, and staggered sealing | 0 | 16 to 17 |
| Staggered sealing alone | inconclusive | |

The disk takes about 40,000 write requests and 220 MB a second, and 27 nodes ask for all of that. We kept the defaults: a real node has a disk of its own, and the longer gaps would slow every write.
We didn't find why the baseline suffers less.
