# The whole plant with 0.7.0

## The question

Does the flood of 380 cells, on 105 nodes of two cores, miss the deadline for under 0.01% more of its writes than the model gate? No cell may miss over 0.1%, and 99.99% of the polls must be answered.
One machine can't say. On small rented machines a tunnel carries each packet on the node's own cores, and the host takes those cores away at will.

**All three targets are missed.** qgate missed 2.3% of the writes and the model 1.0%. All cells but one missed over 0.1%, and 99.93% of the polls were answered. [The whole plant](#the-whole-plant) has the figures.
The four slices took 19 core-hours, and the whole plant 153.

## Each cluster's question

Each was written here before its cluster started.

1. **The slice of six nodes.** The pacing of 0.7.0 has never run on such machines. Does it miss more writes or polls than 0.6.0 and the model gate, and what happens at each miss? Which of the gaps and priorities matter, when they are switched every 2 s?
2. **The same slice, with a trace.** The first showed that a starved node loses its stations' writes for about three times as long as the model's does, and that we send a sixth more packets than 0.6.0. In which phase do those writes lose their time, and which packets are the new ones? The same cluster rehearses the faults, the collection of reports and their merge.
3. **The slice, with staged stalls.** The host's own stalls come too unevenly to compare two rules. What does one stall of a node, or of the controllers' machine, cost us and the model? How much of that is elections, resets and the reads after a reset? Are the new packets gone?
4. **The slice again.** The timetable has since been taken out, and full loops have other rules. Does that code still keep up there, beside 0.6.0 and the model, and does it keep its promises under the faults?
5. **The whole plant.** A slice has too few machines to even out the hosts, so it can't answer the question at the top. What do the final code and the model miss there, in alternate runs? What do paused, killed, cut-off and replaced nodes cost, and do the promises hold?

## The method

The slice is [the earlier one](flood-on-a-slice.md#the-method): 22 cells on six nodes of two cores, with six four-core machines for the stations and controllers. That is 8,684 writes and 34,737 polls a second, with Zipf 0.3 and controllers that take 32 requests at once.
The gates ran in turn on the same machines, with the fence on, and every answer and log was checked. The model gate had turns of 1 ms and batches every 2 ms. A write *misses* if it is lost, or is received over 50 ms after its send.

All machines had AMD EPYC cores, whose speed can differ twofold between them. *Stolen* is what the host took from a machine's cores, by `/proc/stat`. The slices' builds had no LTO. A real-time thread on each core woke every 5 ms to note stalls, under every gate.
[A patch](plant-of-0.7.0.patch) on 308cb272 has the switches and the trace. The switches changed every 2 s on all nodes together, and the trace stamped one write in four.

## The first slices

The new code is 9187eef8, with the patch on the second cluster. Each figure is one run of 20 or 50 s.

| cluster | | new code | 0.6.0 | the model gate |
| --- | --- | --- | --- | --- |
| First | Writes missed, % | 0.55; 0.62 | 0.18; 0.58 | 0.21; 0.13 |
| | Polls unanswered | 0; 0 | 0; 1,350 | 0; 0 |
| | p50, ms | 12.8; 13.5 | 12.0; 13.5 | 9.0; 9.3 |
| | Packets sent for each write | 8.2 | 7.0-7.1 | 10.9 |
| | The most stolen from a node; a load machine | 0.16; 1.1 | 0.40; 0.9 | 0.32; 1.1 |
| Second | Writes missed, % | 0.72; 0.14 | 0.005 | 0.076; 0.83 |
| | Polls unanswered | 209; 0 | 381 | 0; 0 |
| | The most stolen from a node; a load machine | 0.39; 2.1 | 0.10; 0.9 | 0.21; 2.3 |

A third run of the new code, with two of the switches below, missed 0.41%. Runs a minute apart differ tenfold under one gate, so these rank nothing. On the third cluster the host took up to 0.96 of a core from a node, and we added stalls.
There the new code missed 0.9 to 6.2% of the writes and left 10 to 48 polls unanswered in each minute. 0.6.0 missed 4.6 and 5.7%, and left over 9,000 polls unanswered in each 20 s. The model missed 0.5%.

### The new packets

A capture by kind showed 5,450 segments a second to the stations, where 0.6.0 sent 3,350. The cause was the fix for [bug 2806](bugs/2806-replies-share-a-segment.md), whose limit of 2,000 further segments a flood always spent.
A lasting flood now gets none. In alternate seconds of one run, that took a node from 11,620 packets a second to 9,920, and the mean write from 15.6 to 14.8 ms. The second figure is within the noise.

### Where a write's time goes

These are medians in ms, from 108,000 traced writes of the calmest run.

| | until it is read | to the leader | the commit | to the send | the wire | in all |
| --- | --- | --- | --- | --- | --- | --- |
| It arrives at the leader | 2.4 | 0.1 | 6.0 | 0.4 | 1.0 | 10.8 |
| It is relayed | 2.4 | 2.6 | 6.3 | 0.4 | 1.0 | 13.6 |

That is as in [0.6.0](time-on-105-nodes.md). These machines count as crowded, so the loops take turns of 2 ms in real time, and the pacing for unshared cores never applies. The timetable was in force for under 1% of the turns.

### The misses

Five traced runs had 6,812 missed writes with a trace. Three fifths come from one run with staged stalls on a starved cluster. A node counts as stalled if its stations' packets stopped, or a turn or a flush took over 10 ms.

| what stalled while the write was under way | % of the misses |
| --- | --- |
| The node that its station uses | 56 |
| Else its leader | 19 |
| Else the machine of its station and controller | 22 |
| Only the third node, or nothing | 3 |

| what became of it | % |
| --- | --- |
| It was received late | 27 |
| It was 35 ms old before it was read | 15 |
| The same before it reached its leader | 16 |
| The same before its commit | 24 |
| It waited for a controller, a hold or a lease, or met a new leader | 10 |
| It was dated over 8 ms too old in its socket | 4 |
| The same, by a loose bound on the leader's clock | 4 |

**Nearly every miss met a stall on its own path, so no change of leader or follower would have saved most of them.** Often the node's cores ran on while no packet came in for up to 100 ms, and its flushes took 10 to 70 ms.
We suppose that the host starves the thread that serves a machine's network and disk. The earlier suspect was our own sealing, but the model's misses came at the same 4 to 5 s intervals on the first cluster.

A staged stall shows why the model misses fewer. A real-time thread took all of a machine's cores once in 2 s. These are the misses of a median stall, of 20 at a node and about 55 at the load machines. The host added stalls of its own.

| | new code | 0.6.0 | the model gate |
| --- | --- | --- | --- |
| A node stalls for 35 ms | 110, and 56 and 70 under two switches | 55 | 4 |
| A load machine stalls for 70 ms | 29 | 31 | 13 |

The model takes 9 ms and has 50, so it nearly rides out such a stall. We take 13 ms and stop at 43, and a commit just after a stall takes 10 to 15 ms. So the first third of the stall's writes are lost or late.

### What the switches gave

These are 14 to 18 seconds each, from one run of 160 s on the first cluster, before the fix of the packets. The misses come in bursts, so only a twofold difference means anything.

| switch | the mean write, ms | misses a second | a node's busy cores | stolen | packets a second |
| --- | --- | --- | --- | --- | --- |
| None | 15.9 | 112 | 1.13 | 0.16 | 11,800 |
| No real time | 18.4 | 239 | 1.18 | 0.17 | 11,000 |
| Turns of 1 ms | 14.4 | 169 | 1.25 | 0.17 | 13,200 |
| Turns of 0.5 ms | 16.7 | 252 | 1.30 | 0.23 | 14,200 |
| The flush thread in real time | 16.5 | 115 | 1.14 | 0.15 | 11,900 |
| A turn reads for 3 ms, and no timetable | 16.4 | 102 | 1.13 | 0.13 | 11,900 |
| The timetable at its top | 21.9 | 171 | 1.11 | 0.13 | 9,600 |
| All replies gather | 15.4 | 107 | 1.11 | 0.14 | 12,100 |
| That, and polls gather for 20 ms | 15.1 | 67 | 1.10 | 0.14 | 10,700 |
| Turns of 1 ms, with the flush, the reading and the replies as above | 14.2 | 119 | 1.25 | 0.15 | 13,100 |

On the third cluster, polls that gather for 20 ms missed 93 a second against 49, and replies that gather 105. So the one gain didn't repeat, and **none of the switches is shipped.**
Three more ran under the staged stalls, and none stood out from the noise: no elections for 150 ms, three reads after a failover in place of 34, and no verdict on a stalled path.

### What we got wrong, and what we left

- **We took the controllers' warnings for resets,** and meant to shorten the reads that follow one. Three minutes had only nine resets. The 34 reads nearly always followed a change of leader, and a successor can't know that fewer would do.
- **We meant to keep a bound on the leader's clock for longer.** That would save at most 4% of the misses. But a loose bound means that the node's packets are delayed, its stations' too, so it also drops writes that would have come late.
- **A command on all machines disturbed the rehearsal of the faults.** It took nodes over their quota, and they stalled every 100 ms. So nothing was sent to the nodes during the whole plant's load, apart from the faults.

## The fourth slice

Commit faf3eebb has no timetable. Its cluster grew worse from round to round, until all three nodes of one group lost up to half of their cores. These are three rounds of 25 s.

| | faf3eebb | 0.6.0 | the model gate |
| --- | --- | --- | --- |
| Writes missed, % | 0.63; 12.9; 22.6 | 3.6; 19.3; 25.2 | 0.95; 5.6; 6.7 |
| Polls unanswered, % | 0; 0.10; 0.35 | 0.69; 2.7; 16.6 | none |
| p50, ms | 14; 19; 24 | 15; 23; 21 | 13; 14; 17 |
| The most stolen from a node | 0.23; 0.60; 0.60 | 0.76; 0.78; 0.91 | 0.81; 0.83; 0.82 |

So we saw no regression, and far fewer lost polls. But where a whole group starves for long, we miss two to three times what the model does, and we still answer polls while we lose writes. Our nodes took seven times its CPU outside the kernel.

The faults then ran on those machines, and the checker had one finding besides late writes. After a power cut in the starved group, one controller got no write for 2,445 ms, where 2,050 are allowed.
We suppose that a hold of a second was followed by 34 slow reads, and didn't trace it. The same fault on the second cluster took 1,413 ms.

## The whole plant

Commit 433bc5a2 ran on 105 nodes of two cores, with 95 four-core machines for the stations and controllers. It was built with thin LTO, so it needs more CPU than the package's program.
The load was 150,000 writes and 600,000 polls a second, in runs of 60 s with 9,001,352 writes each. The order was qgate, model, model, qgate, qgate, model. All 380 logs were checked in each of qgate's runs, and [the reports](plant-reports/433bc5a2) have the rest.

| | qgate | the model gate |
| --- | --- | --- |
| Writes lost | 133,668; 224,303; 139,297 | 7,584; 39,694; 21,624 |
| Writes received late | 45,806; 46,328; 35,979 | 41,600; 97,493; 62,082 |
| **Writes missed, %** | **1.99; 3.01; 1.95** | **0.55; 1.52; 0.93** |
| Cells that missed over 0.1% | 369; 356; 365 | 270; 206; 231 |
| The median cell missed, % | 0.87; 0.69; 0.81 | 0.16; 0.13; 0.13 |
| The worst cell missed, % | 18; 33; 17 | 11; 33; 18 |
| Polls unanswered, % | 0.032; 0.145; 0.023 | 0; 0.190; 0.087 |
| A write's p50, ms | 12.7; 13.2; 13.1 | 8.7; 8.8; 8.6 |
| Its p90, ms | 24; 26; 24 | 17; 18; 17 |
| Its p99, ms | a lost write | 41; 69; 50 |
| A poll's p50, ms | 21; 22; 21 | 8.6; 8.6; 8.3 |
| The gates' cores; outside the kernel | 35; 20 | 16; 2.8 |
| Packets sent for each write | 6.8 | 10.5 |
| Changes of leader | 1,126; 1,051; 1,004 | It has none |
| Stolen from the median node | 0.13 | 0.12 |
| From the worst node | 0.73; 1.26; 0.93 | 0.65; 1.08; 0.95 |
| From the worst load machine, of four cores | 2.1; 2.4; 2.4 | 2.3; 1.9; 2.5 |

[0.6.0's one run](time-on-105-nodes.md) missed 0.97% where the model missed 0.91%, so the gap looks wider now. But the model's own runs differ threefold here, and the slices showed no regression.
We didn't run 0.6.0 on these machines, so this run can't rule one out.

### Who missed

Both gates met equally bad hosts. This table sorts each cell's seconds by what was stolen in them, from its load machine or else from the worst of its three nodes.

| cores stolen | % of qgate's writes; the model's | qgate missed, % | the model missed, % |
| --- | --- | --- | --- |
| Under 0.2 from any node | 35; 38 | 0.17 | 0.053 |
| 0.2 to 0.4 | 18; 20 | 0.33 | 0.080 |
| 0.4 to 0.7 | 15; 13 | 1.27 | 0.15 |
| Over 0.7 | 15; 15 | 7.7 | 4.0 |
| Over 1.0 from the load machine | 16; 15 | 5.3 | 2.4 |

**So the host isn't the whole cause. At every level we miss two to eight times what the model does,** and even the calmest seconds miss the target. We traced single writes only on the slices, and suppose that the same stalls are at work here.

Six of the 35 groups had 58% of qgate's misses, and four of them are among the model's worst six. A group's misses follow its stolen time, with a correlation of 0.82, and hardly its load, with 0.27.
Over the three runs, the worst cells were h8-c305 to h8-c308, which missed 17 to 23%. They share a load machine that lost 2.3 cores, and h8-c308 missed 16% under the model too. The best cell missed 0.09%.

### The promises

**P2 didn't hold as the controllers saw it.** Of the 128,113 late writes, 8,595 came within the deadline of reaching their node, and 119,371 more had left it in time. The other 147 have no logged time, and we take them for some of the 206 in doubt.
No logged wait passed 46.6 ms, and the slowest write took 541 ms. The log marks only 12,296 of them as late.

The checker had no other finding in those runs. It counted 89, 1,188 and no writes that were sent and never logged. None of those reached a controller, and we suppose that overloaded nodes refused them.

### With faults

One more run of 180 s had 21 faults, each in a group of its own. Pauses and kills kept a schedule, and the load machines dated the other faults by the silence of ten echoes a second. The cells had no addresses of their own, since these machines' network carries none.

The figures are for the stations on the other nodes, and include the steady loss. A *gap* is the longest that a controller went without a write while they had one for it.

| fault | how many, and how many of those nodes led | writes lost in the cells that it led | the gap there, s | the gap where it followed, s |
| --- | --- | --- | --- | --- |
| A pause of 0.3 s | 4; 4 | 134-262 | 0.32-0.34 | 0.02-0.04 |
| A pause of 3 s | 3; 3 | 846-1,658 | 1.3-1.7 | 0.07-0.14 |
| A kill, and a start within a second | 4; 3 | 268-837 | 1.2-1.3 | 0.02-0.12 |
| Cut off for 8.5 s | 3; 2 | 1,120; 1,316 | 1.2; 1.3 | 0.07-0.35 |
| A power cut of 6.6 s | 3; 2 | 3,318; 3,458 | 1.4; **5.5** | 0.17; 0.56; 2.0 |
| Destroyed, and replaced after 46 and 87 s | 2; 2 | 1,187; 1,200 | 1.2; 1.3 | 0.26 |
| Two nodes paused for 2 s | 2; 2 | 1,868; 1,967 | 2.2 | 2.1 |

Each replacement began on an empty disk, and led cells again 10 s later. A node that was left alone answered all its polls. No write ran twice, out of order or without its record.

- **A lost leader costs some of its controllers over a second.** Without a source address, a write that it had in flight holds its controller for `transit_max_ms`. [An earlier run](plant-on-105-nodes.md#the-flood-with-faults) lost only 42 ms of writes to a kill, where this one lost 604. We suppose that this is because a reset from the dead leader's machine no longer ends a hold.
- **The checker found two outages over its limit of 2,050 ms,** of 5,392 and 2,065 ms. Both followed one power cut, in h8-c305 and h8-c308. Their load machine was losing 2.8 of its four cores, and they had missed over 90% of their writes seven seconds before the fault. We didn't trace them further.
- 109,160 writes came late, and the checker found none that a long cut had held up. The run lost 2.5% of all writes, and over a third of those had no connection, since their own node was down.

## What we would try next

1. **Shorten the commit without more turns.** A stall costs the writes that have less slack than its length, and the commit is 6 of our 13 ms. Turns of 1 ms gain only 1.4 ms, for a tenth more CPU.
2. **Cut the time outside the kernel,** which is seven times the model's. A starved node can't batch that away, as its tunnel can its packets.
3. **Let a starved node give up polls for writes.** On the fourth slice a group lost nearly half of its writes and under 1% of its polls. We suppose that the rules for overload don't see a delay in the node's network.
4. **Measure on machines that nobody starves.** Here the model itself misses the target for each cell, and its runs differ by a hundred times the margin of 0.01%.
