# Two loops, on a tick

This design has been replaced by [one loop](one-loop.md).

## Problem
The first node had one event loop that woke for every socket. It could not carry a hall's flood: each
loop sat at 100% and three quarters of the writes were lost. Two thirds of the time was in the kernel,
45% in `send` alone, and the profile was otherwise flat.

The first guess was plain lack of CPU. But most of the losses were at the busiest controllers, which take
one request at a time and so get one a turn. Turns that read stations for 500 µs starved them.

## Options
Commit f1e60b2 has the turn budget and the tick as environment variables. Single
runs of 5 s on 32 idle cores: Zipf 0.3, controllers that take 50-150 µs, flushes of about 0.15 ms, no
fence, sealing on. CPU is all three nodes, start-up included. Times are from the scheduled send to the
controller. The generator was itself 1-3 ms late at p99.9, and that column varies twofold between runs.

A hall's flood, 83,000 writes in all:

| loops | flush gap, µs | packet gap, µs | tick, µs | lost | p50, ms | p99.9, ms | cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0 | 0 | none | 25,667 | 3.8 | | 3.2 |
| 1, reading stations for 500 µs a turn | 1,000 | 250 | none | 24,910 | 4.3 | | 3.1 |
| 1 | 1,000 | 250 | none | 12,441 | 2.9 | | 3.1 |
| 1 | 1,000 | 250 | 150 | 2,874 | 2.6 | | 3.2 |
| 2 | 0 | 0 | none | 2 | 1.4 | 18 | 6.2 |
| 2 | 1,000 | 250 | none | 0 | 1.6 | 17 | 5.7 |
| 2 | 1,000 | 0 | 150 | 0 | 1.7 | 9.6 | 5.1 |
| 2 | 1,000 | 250 | 150 | 0 | 1.9 | 6.0, 9.0 | 4.7, 4.9 |
| 2 | 0 | 0 | 300 | 0 | 2.0 | 6.3 | 4.9 |
| 2 | 1,000 | 0 | 300 | 354 | 2.3 | | 4.8 |
| 2 | 2,000 | 500 | 200 | 0 | 2.8 | 13 | 4.5 |
| 3 | 0 | 0 | none | 75 | 1.2 | 38 | 7.6 |
| 3 | 1,000 | 0 | 300 | 0 | 2.1 | 9.7 | 5.3 |
| 4 | 1,000 | 0 | 300 | 0 | 2.1 | 7.3 | 6.1 |

The other rows read stations for 100 µs a turn. A loop that sleeps whenever it's idle fills most of its core at any
such load, since on these virtual machines going to sleep and being woken was half of all CPU time
under a light load. More loops without a tick only multiply that.

Writes alone:

| load | loops | gaps and tick, µs | lost | p99.9, ms | writes per CPU second |
| --- | --- | --- | --- | --- | --- |
| 225,000 a second, controllers that take 16 at once | 2 | 1,000, 250, none | 13% | | 24,900 |
| the same | 3 | 1,000, 250, none | 0.5% | | 20,400 |
| the same | 4 | 1,000, 0, 300 | 0 | 15 | 19,100 |
| 225,000 a second, one at a time | 6 | 1,000, 500, none | 1.4% | | 13,900 |
| one chain, 100,000 a second, 64 at once | 1 | 0, 0, none | 0 | 7.0 | 28,800 |
| the same | 1 | 1,000, 250, none | 0 | 6.9 | 36,300 |
| the same | 1 | 1,000, 250, 150 | 0 | 6.4 | 44,300 |
| 380 cells on 27 nodes, 150,000 a second | 1 | 0, 0, none | 2.6% | | 8,100 |
| the same | 1 | 1,000, 0, 300 | 0.6% | | 8,400 |
| the same | 3 | 1,000, 0, 300 | 11% | | 5,900 |

With 27 nodes the generator was 20-75 ms late, so those rows measure a crowded machine as well.

## Choice
Two loops, a flush gap of 1,000 µs, a packet gap of 250 µs, and a tick of 200 µs. Under a light load the
gaps cost 0.1 ms at the median (0.70 to 0.79). They also cap a loop at 1,000 flushes a second, which
bounds disk wear.

A tick that was always on would slow a lone client, and cap a one-at-a-time controller at 5,000 requests
a second; the run that lost 354 writes at 300 µs is probably that. So the tick starts only when a turn
finds three sockets ready, and is suspended while such a controller answers on nearly every tick.

A median under 1 ms and a plain relay's CPU pull in opposite directions here, and no setting reached
either. Each request costs two `send`s and two `recv`s whatever else is done, and each write also two
hops between nodes and two flushes.

## What did nothing, or harm
- Reno in place of the machine's BBR: 4.9 cores against 4.7.
- mimalloc: the three nodes' memory rose from about 160 to 390 MiB, and one loop still fell behind.
- A scheduler slice of 200 µs, and gaps of 500 and 0 µs: on a busy machine the runs differed more among
  themselves than from each other. The shorter gaps took about 0.4 ms off the median for 10% more CPU.
- io_uring was not built. Entering the kernel was about 2% of the profile; the rest of each call is TCP.

## Overload
Past capacity, every write was logged and then expired in a queue, so little got through. Now each node
limits its writes under way to a controller that has been slow for a while (`crates/cell/src/intake.rs`).
One loop a node on 8 cores shared with the simulators, on a busy machine, 5 s:

| load | before | after |
| --- | --- | --- |
| One cell at 80,000 writes a second, beside 41 quiet ones: the quiet cells' losses | 48% | 0-1.4% in seven runs; 10% and 20% in two where the nodes got less CPU |
| 160,000 pipelined writes a second to 14 cells: forwarded a second | 22,000 | 45,000; 77,000 in that later run |

Those nodes carry about 75,000 a second when they aren't overloaded.

## Slow disks
With 5 ms flushes the median was 19 ms, over three flushes. A loop orders its next flush only when it hears of the last, and by
then the flush thread had begun the other loop's. So they took turns, and each waited out both. The thread now rests an eighth of a slow
flush's time first, which puts the loops in step: 11 ms, in two alternating pairs. Letting a loop have several flushes on order
would do the same without the rest, but changes the code that tracks what is durable, so we didn't build it.

## Idle nodes
An idle loop woke about 600 times a second, and waking is most of its cost. On a machine where a node idled at 10% of a core, beating
in step with its peers saved about 0.5 points, and sweeping cells without requests every 50 ms in place of 10 about 2 more. Resetting the
alarm to avoid a needless wake-up saved nothing, and was taken out.
