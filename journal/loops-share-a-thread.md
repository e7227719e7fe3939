# No rests, and one thread for a light load

## The problem

A flood's median should be 0.55 of 0.6.0's at 1.1 of its cores, and a normal hall's 0.8 at 0.7. [The last attempt](rests-and-flushes.md) gave 0.91 and 1.0, at the same cores.
It had found that a normal hall met nearly both targets on one loop, which a flood fills.

A profile of a normal hall showed accessors of two instructions among the costliest functions. So its time goes on the first touch of code after each sleep, and a turn of two or three events took about 100 µs.

## Method

Variants alternated on an idle machine with 32 AMD EPYC cores, three times each for 3 or 4 s, under one simulated plant. The three nodes shared a disk, the fence was on, and answers were checked, but logs were not.
[A patch](loops-share-a-thread.patch) has the switches of both series and their script.

## Each change by itself

The first series has thin LTO, and a rough shared thread that never parts.

| a normal hall | p50, ms | cores | a poll's median, ms |
| --- | --- | --- | --- |
| 0.6.0 | 1.92; 1.82; 1.90 | 2.69; 2.57; 2.69 | 0.88 |
| Before | 1.90; 1.93; 1.89 | 2.70; 2.78; 2.68 | 0.88 |
| **No rest** | 1.53; 1.53; 1.52 | 3.02; 3.08; 3.05 | 0.56 |
| That, and relayed polls and all replies wait up to 1 ms for a packet | 1.53; 1.57; 1.53 | 2.83; 2.90; 2.83 | 1.14 |
| With 2 ms, and answers gather for their station too | 1.53; 1.56; 1.52 | 2.56; 2.63; 2.58 | 1.46 |
| With 2 ms, on one loop | 1.58; 1.58; 1.58 | 2.02; 2.03; 2.00 | 1.25 |
| With 2 ms, and two loops on one thread | 1.58; 1.62; 1.59 | 2.08; 2.21; 2.15 | 1.48 |
| That, and answers gather | 1.61; 1.60; 1.58 | 2.14; 2.15; 2.14 | 1.50 |
| One thread, with rests of 0.2 ms | 1.84; 1.85; 1.86 | 1.96; 1.99; 1.99 | 1.64 |

| a hall's flood | p50, ms | cores |
| --- | --- | --- |
| 0.6.0 | 1.77; 1.70; 1.58 | 5.78; 5.66; 5.50 |
| Before | 1.62; 1.56; 1.47 | 5.87; 6.00; 5.56 |
| **No rest** | 1.18; 1.18; 1.03 | 6.23; 6.27; 6.10 |
| That, and the wait of 1 ms | 1.16; 1.28; 1.02 | 5.88; 6.12; 5.85 |
| No rest, and a further flush and drive just after the peers' packets | 1.14; 1.25; 0.98 | 6.17; 6.25; 6.17 |
| The wait, those stages and a further packet | 1.25; 1.18; 1.05 | 6.13; 6.06; 5.93 |
| That, and flushes at once | 1.12; 1.05; 1.09 | 6.56; 6.48; 6.47 |
| Much the same on three loops | 0.99; 0.98; 0.94 | 8.18; 8.38; 8.14 |

The second series has fat LTO, as a release does, and the shared thread as it is built. The host took cores away for about a minute, for 140 core-seconds in all. The runs that it hit lost writes under 0.6.0 too, and a star stands for them.

| a normal hall | p50, ms | cores |
| --- | --- | --- |
| 0.6.0 | 1.87; *; 1.78 | 2.55; *; 2.31 |
| No rest | 1.51; *; 1.42 | 2.94; *; 2.77 |
| **And a shared thread** | 1.51; *; 1.52 | 2.35; *; 2.35 |
| And relayed polls wait up to 1 ms | 1.54; 1.58; 1.53 | 2.19; 2.31; 2.19 |
| **Or 2 ms** | 1.53; 1.62; 1.52 | 2.00; 2.13; 2.02 |
| And the replies to writes wait too | 1.54; 1.61; 1.53 | 2.01; 2.11; 1.92 |
| 2 ms, and no answer of a controller wakes the thread unless a request waits behind it | 1.61; 1.66; 1.61 | 2.03; 2.09; 2.02 |

| a hall's flood | p50, ms | p99.9, ms | cores |
| --- | --- | --- | --- |
| 0.6.0 | 1.68; 1.53; 1.58 | 10; 10; 12 | 5.59; 5.34; 5.35 |
| No rest, and the shared thread | *; 1.09; 1.12 | *; 14; 14 | *; 6.18; 6.16 |
| **And relayed polls wait up to 2 ms** | *; 0.94; 1.10 | *; 17; 14 | *; 5.74; 5.96 |
| That, with no shared thread | *; 1.17; 1.17 | *; 14; 13 | *; 6.00; 6.13 |

## The rules

- **A loop rests only where other work shares its cores.**
- **Loops share the first one's thread while each is busy for less than its part of one core.** They part when that thread has been over four fifths busy for a few milliseconds, or as soon as one is behind, rests or is told to stop.
  They [now share only on a node with over two cores](first-second-of-a-flood.md#bursts-on-two-cores).
  Cells, engines and links stay as they are, so a change costs two wake-ups and no peer can tell.
- **While requests overlap, a relayed poll and its answer wait for a packet that leaves anyway, up to 2 ms after the last urgent one.** A poll's median in a normal hall rises from 0.85 to 1.3 ms. A lone station's polls wait for nothing.

The replies to writes still leave at once. Making them wait gained nothing, and it would slow a download and leave more writes in doubt when a leader dies.

## Options that we didn't build

- **Moving cells between loops,** so that a light node has one engine. That would share packets as well, and the first series bounds its further gain at 6%. It needs a handover of every socket and link.
- **Flushing on two nodes in rotation.** On paper it takes 0.2 to 0.3 ms off a normal median at the same wear, but the nodes must agree on a phase.
- **A shared thread on crowded machines.** One thread gets half the share of two from a fair scheduler, and rests already gather the work there.

## Wrong guesses

- **That a flood already had no rests.** The rule wanted 24 busy connections on a loop, and we had never checked how often a flood has that many. Removing it gave a quarter of the median.
- **That the order of a turn was worth 0.2 ms.** Serving commits before the stations are read gained nothing that three runs can show.
- **That a fifth of the wake-ups were for answers that nobody waited for.** Leaving those unread saved no CPU, and cost the writes 0.1 ms.

## What is left

A flood's median was about 0.65 of 0.6.0's in these runs, and a normal hall's cores about 0.83, so **both are still missed**. Three loops and flushes at once reach 0.58, for 45% more CPU.
Other work on the request path has since raised that median again, and [further loads](untuned-loads.md) show a longer tail for polls and for a flood's first second.

The rule for relayed polls was built a little differently from its trial. It counts from the last urgent packet and not from any, so that polls never wait on a link that carries no writes. We didn't time that difference by itself.
