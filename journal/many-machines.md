# The plant on many machines

## The problem
The plant has 380 cells, and had to run on at least 300 small machines. That many are costly and hard to get,
so two rehearsals on 15 came first, and then [three runs on 305](#three-runs-of-the-whole-plant). [The real flood](#the-real-flood), with its polls, came last.

## The first rehearsal
Commit 86c6907, before the loops were paced. 12 cells on 9 two-core machines, as dense as the full plant would be, with
stations and controllers on 6 more. The network is a tunnel with a round trip of at least 2 ms, which uses the machines' own
cores. Zipf 0.3, controllers at 50-150 µs, flush p50 0.24 ms, fence on. One 8 s run of each.

| load a second | lost | p50 | p99.9 | cores a node's machine |
| --- | --- | --- | --- | --- |
| Normal: 790 writes, 1,580 polls | 0 of 6,479 | 5.2 ms | 15.1 ms | 0.50 |
| Flood: 4,740 writes, no polls | 0 of 38,019 | 5.3 ms | 24.5 ms | 0.98 |
| The same, with 1 ms between packets to a peer | 43 | 6.6 ms | infinite | 0.88 |
| 4,740 writes and 4,740 polls, that gap, and all on the nodes' machines | 1 of 37,743 | 5.9 ms | 31.6 ms | 1.09 |

### What it showed
- A write crosses the network about four and two-thirds times, so here the median can't be much under 4.7 ms. A p99.9 of
  10 ms is out of reach on this network, whatever the gate does.
- The flood's verdict wasn't clean. Two writes reached their controller 52.7 and 54.5 ms after the station sent them. The
  report couldn't then say when they had left their node, so it now does. In later runs on such machines, three late writes
  had left at 33-40 ms and spent up to 17 ms on the network. The fence can't reach that.
- We expected a gap between packets to help, since such machines run out of packets first. It cut TCP segments by 30% and
  CPU by 10%, but that run also had four times the stolen time, and its tail was worse. It's inconclusive.
- We first read 14,600 segments a second from each machine, far more than a write needs. The kernel's TCP counters include the
  tunnel's own connection. The report now counts packets on the node's interface.

## The second rehearsal
Commit 80ea584, on as many machines, with `loops = 1`. This time it had every phase of the planned run: normal load, a skewed
flood with polls, HAProxy, and the flood with a pause, a kill, a cut, a power cut and a replaced machine.
The flood, at 395 writes and 395 polls a second for each cell, lost none of 142,313, with a p50 of 4.8 ms and a p99.9 of 20.1; HAProxy took 1.5 and 5.9. The checker found nothing in any of the 12 runs,
and no write was late: the slowest took 47.9 ms.

### What limits it
Packets, and the CPU that the machines' host spends on them. In the flood a node's machine sent about 6,300 packets a second
and read itself as 55% busy, yet from outside the busiest were at 94-99% of their quota. The node's own process took only
0.29 cores. A UDP echo between the same machines had a p99.9 of 14 ms under qgate's flood and 6.6 ms under HAProxy's,
so much of the tail is the machines' stalling under the packets that qgate sends: 12.0 a write, to HAProxy's 4.6.

### The packet gap, settled
The first rehearsal left it open, so we alternated three settings twice, at 1.4 times the flood's writes, which stands for a busy
group of the whole plant. A gap of 1 ms cut packets a write from 9.1 to 6.9, and the p99.9 by about 10 ms in both pairs. It added
0.6 ms to the median. A flush gap of 2 ms on top saved a tenth of the nodes' CPU and didn't clearly change the tail.
The two rounds differ by as much as the settings do, so only the pairs mean anything.

### Surprises
- We had put the median's floor at 4.7 ms, and a p99.9 of 10 ms out of reach. At normal load they were 4.35 and 10.4 ms, and 8
  of 12 cells were within 10 ms.
- Leaders changed without any fault: 6 times in 30 s of flood. Most were handovers, and in the logs that we read, each cell went
  back to its first leader 10 s later. That run lost no write. We didn't find what set them off.
- 38 of the 39 drops in the worst run were `controller_busy`, though a controller is only a few percent busy at such a load. With one
  request in flight, each write or poll holds it for a network round trip, which is 20 times its service time here.
- Fewer polls helped more than their packets suggest. With stations on four machines, a quarter of the polls gave a p99.9 of 20 ms in
  place of 35, for a fifth fewer packets. It also lost 5 writes in place of 2. Each is one run.

### Timing faults that someone else makes
A cut or a power cut is ordered from outside the machines and comes a little later, so its time isn't known beforehand, and a wide window would charge
a fault with unrelated drops. Each machine with stations sent its nodes ten UDP echoes a second, and wrote its own `--faults`
file from the longest silence. That puts a fault on the stations' clock to within 0.1 s.

### The layout that it suggested
70 groups of three two-core machines, with 5 or 6 cells each, and 95 more with the stations and controllers of 4 cells each: 305 in all.
Its flood would have a poll for every four writes, and both longer gaps. An average group's load is then just under that of the gap trial.

On 551772f, [a black-box check](independent-check.md#the-fourth-check) put about 2,800 writes and 2,600 polls a second through one group of three two-core machines,
with default gaps and loops. It saturated them, and 0.45% of writes were dropped between faults. So the whole plant did need that lighter layout.

## Three runs of the whole plant
All had that layout. [The figures of 0.1.0](figures-of-0.1.0.md#on-many-machines) have the method, and the third in full. Each figure is one run, and times are p50 and p99.9 in ms.

| | 6cd0203 | d13e8dd | 27f0bb6 |
| --- | --- | --- | --- |
| Normal load: lost, and times | 6; 5.1, 25.9 | 30; 5.0, 23.9 | 28; 6.3, 27.8 |
| Flood, one request in flight: lost | 112,643 of 27 million | 21,337 of 6.75 million | not run |
| Flood, four in flight: lost, and times | not run | 898; 7.0, 22.8 | 862; 7.9, 26.5 |
| Received late in the long flood | 761 | 1,431 | 392 |
| HAProxy: times, and late | 1.6, 9.9; 38 | 1.8, 15.4; 255 | 1.9, 15.3; 177 |
| Writes out of chain order | 0 | **15 in the flood, and 5 with faults** | 0 |

### What only the whole plant showed
- **The hottest controllers were full, at a few percent busy.** With one request in flight, a round trip of 2 ms allows 500 a second, and the skew gives the busiest of 1,520 more
  than that. Among the rehearsal's 48 it didn't. The report now gives the round trip that would saturate the busiest controller.
- **P4 broke.** Writes that had passed the fence lay for 60 to 125 ms in a stalled machine. The same stall made the others elect a leader, whose writes overtook them. The manual
  had named the assumption, and we had thought that enough. [deadline-as-lease.md](deadline-as-lease.md#a-network-that-stalls) has the fix.
- **"Late" needed dividing.** Even the plain relay delivers writes late here. The report now separates the way in, the way out, and leaving late, of which there was none.

### Gaps, at scale
With default gaps, the second run's flood took 5.7 and 22.3 ms outside its faults, at 8.4 packets a write, with the median machine 89% busy and the busiest 99%.
The longer gaps added over a millisecond to that median, and in the third run gave 6.3 packets and 79%. We kept the defaults, since the longer gaps only pay on machines that are this short of packets.

## The real flood
No run above had the plant's four polls for each write. These have: 150,000 writes and 600,000 polls a second, on two-core machines with default settings, apart from
how many requests a controller takes at once. Zipf 0.3, controllers at 50-150 µs, flush p50 0.15 ms. Each row is one run, and "late" means received over 50 ms after the send.
[plant-reports/7ec1128](plant-reports/7ec1128) has the merged reports of the last row, and of the runs beside it.

| machines | commit | controllers take | seconds | writes lost | polls lost | p50, ms | median cell's p99.9 | late | cores busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 305 | HAProxy | 8 on each connection | 30 | 0 | 0 | 3.2 | 24.1 | 3,182 | 0.81 |
| 305 | 6d1d7d8 | 8 on each of 3 connections | 30 | 1.5% | 0.40% | 12.7 | 39.7 | 7,183 | 1.10 |
| 508 | 6d1d7d8 | the same | 20 | 0.25% | 0.027% | 10.3 | 33.5 | 2,811 | not kept |
| 508 | 6d1d7d8 | 32 on one connection | 20 | 0.20% | 0.024% | 9.8 | 25.2 | 2,317 | 0.90 |
| 508 | 4b9293e | the same | 20 | 0.26% | 0.028% | 10.0 | 26.6 | 1,947 | 0.90 |
| 508 | 7ec1128 | the same | 20 | 0.13% | 0.012% | 9.5 | 25.3 | 614 | 0.88 |
| 508 | 7ec1128 | the same | 180 | 0.40% | 0.049% | 9.3 | 28.5 | 21,176 | 0.88 |

- **The loss is in few cells.** In the long flood, 16 cells had 64% of it and 149 had none. On 305 machines the worst cells were on machines that had over a core stolen by their host.
  HAProxy loses nothing there because it has no deadline, and delivers late instead.
- **Halving the density didn't meet the target.** Going from five or six cells on a machine to three cut the loss sixfold, and it was still 25 times the target.
- **One deep connection beat three shallow ones**, probably because it needs fewer packets.
- **Stalls still set off elections**: 1,615 in the long flood, and 231 in 30 s of normal load. We didn't find out how much of the loss they cause.

The runs of 7ec1128 on 508 machines were these.

| | normal, 30 s | flood, 180 s | HAProxy, the same flood | flood with faults, 170 s |
| --- | --- | --- | --- | --- |
| Writes and polls a second | 25,000 and 100,000 | 150,000 and 600,000 | the same | the same |
| Writes lost | 0.09% | 0.40% | none | 0.42% |
| Polls lost | 0.001% | 0.05% | none | 0.22% |
| p50, ms | 7.7 | 9.3 | 2.8 | 9.3 |
| p99, ms | 25 | 36 | 16 | 31 |
| p99.9, ms | 63 | infinite | 31 | infinite |
| The median cell's p99.9, ms | 22 | 28 | 18 | |
| The worst cell | lost 3.8% | lost 17% | p99.9 of 80 ms | lost 8.3% |
| Writes received late | 140 | 21,176 | 3,327 | 8,036 |
| Elections | 231 | 1,615 | | 1,128 |
| Busy cores on the median node's machine | 0.55 | 0.88 | 0.65 | 0.92 |
| The median of all machines' CPU, by the hypervisor's count | | 74% | 55% | |

### Stopping sooner
The gate had held the median late write for 30 ms or more, so a longer margin for the wire looked like the cure. Commit 7ec1128 leaves four of the path's shortest round trips in place of one.
Its first short run had a third of the late writes, and we would have believed that. But the long run had 2,350 in each 20 s, as before, and a tenth of the late writes had still been held for over 40 ms.
So the shortest round trip says little about a path's stalls, and on many of these paths it must have been too short for the rule to apply. A tenth of the late writes were held for under 10 ms, which no margin would catch.

The rule also cost something. In the simulator's seed 1971, with a wire of 4 ms, writes took 4 s to be served again. We took it out. A margin that follows the measured spread of acknowledgements might do better, and wasn't built.

Its first build crashed every node, because the round trip of an unmeasured path is `Duration::MAX`. That cost one run of the whole plant, for want of a two-second run on one machine first.

### Left by those runs
- Two machines were destroyed late in the flood with faults. The one replacement came up after the load had ended, and the reports of their six cells weren't finished. So replacing a machine wasn't shown at this size.
- The last runs predate the two fixes in [the twelfth check](independent-check.md#the-twelfth-check).

## The shipped code
Commit d6a5862 ran on the dense layout of 305 machines, with one connection of 32 requests to each controller. [figures-of-0.2.0.md](figures-of-0.2.0.md) has
the figures, and [plant-reports/d6a5862](plant-reports/d6a5862) the merged reports.

- **It lost 0.09% of the flood's writes, where 6d1d7d8 had lost 1.5% on that layout.** We can't give the credit to [the longer packet gap](stalling-machines.md), which changed no loss on a slice.
  The connections differ too, and these hosts took 0.04 cores from the median machine.
- **The same flood lost 0.22% outside its faults, five minutes later.** So one run of this plant says little beyond its order of magnitude.
- **The busiest machines were the simulators', under HAProxy too.** The five busiest of each reading were at 100% of their quota, and all ran stations and controllers.
  A stall there makes a write late or lost whatever the gate does. A next run should give them more machines, and the nodes fewer.
- **A replaced machine rejoined under load.** Two were destroyed, and their cells went on with two nodes. One successor started on an empty disk and served its stations 59 s later, during the flood. The
  other started as the flood ended. All 380 cells' logs were then checked.
- **We again left the margin for the wire alone.** The gate had held the median late write for 26 ms. Stopping then would have spared 4,300 late writes, but dropped about 0.3% of all
  writes, which is some 74,000. A better rule would hold a write only while an earlier request on its connection has gone unacknowledged for longer than the write has left. It must not
  mistake a slow device's delayed acknowledgement for a stall, and we didn't build it.
