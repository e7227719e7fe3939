# Rests and flushes

The rests on a machine with cores to spare have since been [removed](loops-share-a-thread.md).

## The aim

A flood's median should be 0.55 of 0.6.0's at 1.1 of its cores, and a normal hall's 0.8 at 0.7. **Both are missed.**

| three alternating runs of 2 s | 0.6.0 | now |
| --- | --- | --- |
| A hall's flood: p50, ms | 1.89; 1.93; 1.96 | 1.74; 1.83; 1.75 |
| Its p99.9 | 15; 17; 16 | 20; 19; 20 |
| Its cores | 6.0; 6.1; 6.2 | 6.4; 6.3; 6.3 |
| A normal hall: p50 | 2.04; 2.08; 1.98 | 2.01; 2.01; 2.00 |
| Its cores | 3.2; 3.3; 3.1 | 3.2; 3.1; 3.1 |

All runs are on an idle machine with 32 cores, whose one disk the three nodes share, and without LTO. Answers were checked, and logs were not.

## Each change by itself

These ran on the old request path, three times each. [A patch](rests-and-flushes.patch) shows the switches.

| a hall's flood | p50, ms | cores | flushes a second |
| --- | --- | --- | --- |
| As it was | 1.89-2.13 | 6.0-6.3 | 1,330-1,440 |
| No rest | 1.44-1.65 | 6.4-6.5 | 1,370-1,410 |
| That, and no gap between flushes | 1.48-1.74 | 6.5-6.6 | 1,750-2,010 |
| That, and no wait for six writes | 1.47-1.56 | 6.9 | 2,830-2,920 |
| No rest, on four loops | 1.18-1.33 | 10.7-11.0 | 1,210-1,360 |
| That, and flushes at once | 1.09-1.18 | 11.3-11.5 | 2,500-2,600 |

**We expected flushing at once to halve the median, and it gained nothing.** Without rests both loops are always busy, so the turns' own work sets the pace. Even four loops leave 1.1 ms, and we suppose that the shared disk is half of that.
So there is no new budget for wear: a flush still waits for six writes. The square in its gap is gone, for simplicity and with no measured gain.

| a normal hall | p50, ms | cores | a poll's median, ms |
| --- | --- | --- | --- |
| As it was | 1.93-2.08 | 3.1-3.3 | 0.95-1.0 |
| No rest | 1.57-1.62 | 3.4-3.5 | 0.6 |
| Polls and replies wait up to 2 ms for a packet to the peer | 1.93-1.96 | 2.8 | 1.7 |
| Both | 1.66-1.70 | 3.0-3.1 | 1.6 |
| Both, on one loop | 1.61-1.74 | 2.2-2.3 | 1.3 |
| That wait, and turns of 0.4 ms | 2.42-2.50 | 2.1-2.3 | 2.1 |
| No rest and a wait of 1 ms, on the new path | 1.53-1.63 | 3.1-3.2 | 1.2 |

Every row flushed 480 to 500 times a second. Only one loop comes near both targets, and a flood fills it, at a median of 8 to 12 ms. A number of loops that follows the load is the next thing to try.
The last row meets the median's target at the same CPU. It isn't built, since it must tell polls from the link's other messages, and there was no time to test it.

## The rule

A loop skips its rest while 24 connections are busy at once and no other work crowds it. That gave 0.91 of 0.6.0's median, where never resting gave 0.73 to 0.88 in an earlier series. We didn't check how much of a flood reaches that count.

## Under pressure

On two-core nodes with 1.5 halls, turns of 1 ms, flushes every 3 ms and polls that gather for 5 ms took 4.2 to 4.8 cores in place of 5.7, and the median rose from 4.5 to 6.8 ms. A full loop already has such turns, and gathers its polls.
The rarer flushes alone showed no steady gain. At 2.5 halls they lost 0.014, 4.1 and 0% of the writes, against 1.6, 0.02 and 0.07%. So they aren't built.

## The disk's core

`disk_core.rs` pays, and stays. With it 27 nodes lost 0.002 to 0.04% of 150,000 writes a second, and without it 1.8 to 3.9%, although their median fell from 15 to 11 ms.
Turns of 1 ms there gave 12 ms on 16.5 cores, and turns of 3 ms gave 18 ms on 14, so no pace lowers both.
