# The timetable

**It was taken out before 0.7.0.** [Full nodes](full-nodes.md) says why.

## The aim, and the result

Three nodes of two cores should carry twice the halls of 0.6.0, and lose at most 0.01% of the writes and polls. **That is missed, for both kinds of controller.**
A request costs 29% less CPU at two halls, and an overload costs far fewer polls. But by that strict rule the capacity is no higher than 0.6.0's.

These runs of 3 s alternated on an idle machine with 32 cores and one disk, with thin LTO. They are single rungs, and no whole climbs. Answers were checked. Logs were checked in one further run at 3 halls, with no finding.

| halls | program | writes lost, % | polls lost, % | µs for each request | a write's median, ms |
| --- | --- | --- | --- | --- | --- |
| 1.5 | 0.6.0 | 0; 0; 0 | 0; 0.53; 0 | 42-46 | 3-4 |
| 1.75 | 0.6.0 | 0; 0; 0 | 0; 0; 0 | 40 | 4-5 |
| 2 | 0.6.0 | 0; 0; 0 | 0; 0.18; 0.002 | 35 | 5-6 |
| 2 | now | 0; **0.92**; 0 | 0; 0; 0 | 30 | 11-13 |
| 2.5 | now | 0.026; 0.059; 0.059 | 0; 0; 0.93 | 26-27 | 14 |
| 3 | now | 5.8; 2.3; 3.7 | 5.7; 12; 15 | 23-24 | 17-19 |
| Legacy, 0.75 | 0.6.0 | 0; 0; 0 | 0; 0; 0 | 74-76 | 2 |
| Legacy, 1 | 0.6.0 | 0; 0 | 0; 0 | 62 | 2 |
| Legacy, 1 | now | 0; 0 | 0; 0 | 62-66 | 2-6 |
| Legacy, 1.25 | now | 0.027; 0; 0.087 | 0; 0; 0 | 48-51 | 11-12 |
| Legacy, 1.5 | now | 0.017; 0.016 | 0; 0 | 42 | 13 |

We didn't find 0.6.0's own limit on that machine. On a noisier one it lost 0.85% of the writes and 12% of the polls at 2 halls, 8.6% and 56% at 2.5, and 2.2% and 37% at 1.25 legacy halls.
We didn't trace the few writes that 2.5 halls lose. The sudden start of the flood is our first suspect, since the period takes 15 ms of falling behind to reach its top.

## The rule

A loop that has been behind for 50 ms takes a period of 3.1 ms, and doubles it for each further 5 ms, up to 12.5 ms. It halves it after 50 ms in which it worked less than 60% of the time.
All nodes read a cell's stations once in a period, by the leader's clock, which each link already bounds. So the protocol is unchanged. The leader sends half a period later. Turns last a twelfth of the period, and flushes are a sixth apart.

Stations that wait for each reply or lack ids are read at once, and so are those of a controller with a short deadline.

## When it starts

At first 5 ms behind were enough, and the other sections' figures have that rule. But lost packets and pauses then started the timetable, which is [bug 2980](bugs/2980-brief-backlog-starts-the-timetable.md).
These runs alternated on one build without LTO, which had a switch for that time. Each node had two cores, and the machine's other cores were very busy. A cell gives the writes lost, and then the polls.

| load | 5 ms | **50 ms** | never | 0.6.0, minutes apart |
| --- | --- | --- | --- | --- |
| A flood, with 1% of the controllers' packets lost, % | 0.69, 20; 0.22, 0; 0, 0 | 0.08, 0.24; 0, 0; 0, 0 | 0.15, 0.01; 0, 0 | 0, 0 in three runs |
| The same with 1% of the peers', % | 0.47, 0; 0.54, 0; 0, 0 | 0.46, 4.3; 0.01, 0; 0, 0 | 0.16, 0; 0.08, 1.7 | 0, 0; 0, 0; 0.09, 0.8 |
| A pause of 300 ms | 248, 1,014 | 200, 911 | 200, 891 | |
| A kill | 212, 812 | 126, 516 | 143, 536 | |
| A rolling restart of 380 cells | 3,269, 30,988 | 885, 1,151 | | |
| Polls triple, with two open, % | 0.12, 4.3 | 0, 8.6 | 0.01, 5.2 | |
| A flood with one node down and two loops on each other, % | 0, 0 | 0.003, 0 | | 0, 0.22 |
| 3 halls, in six runs, % | | 0.04 to 2.6, 0 to 3.0 | | |
| 2 halls, % | 0, 0 | 0.03, 0 | | |
| 1.75 halls on a single loop, % | 4.3, 14; 4.4, 17 | 9.5, 23; 6.9, 22 | 28, 34; 10, 37 | |

- No loop took a period in any of the kills, so that row shows only the noise, which is as large as the pause's difference. In the pause, only the rule of 5 ms started the timetable.
- The timetable is only one cause of what lost packets cost. Runs without it lost some too, and so did 0.6.0. The third runs, on a calmer machine, lost nothing under either rule.
- The later start costs writes when a lasting overload begins all at once, as in the last two rows. We chose it since faults and lost packets come to plants that are sized rightly.
- An early build had lost 0.032% of the writes and no polls with one node down and two loops, against 0.023% and 0.83% with 0.6.0, in one run each.

## Each part by itself

These have 2 halls and a period that is forced to its top, three times each. [A patch](timetable.patch) on commit 39b8c516 shows the switches. The host took cores in the first round, in which every row lost 0.01 to 2.2% of the writes.

| | µs for each request | TCP segments for each | verdict |
| --- | --- | --- | --- |
| No timetable, and all cores full | 35.3; 35.3; 35.6 | 3.3-3.8 | |
| **All of it** | **26.0; 24.2; 25.5** | 2.4 | |
| A period of 6.25 ms | 33.3; 33.1; 30.9 | 3.0-3.1 | The last doubling gains most. |
| Stations are read at once | 32.5; 31.3; 28.1 | 2.7-2.9 | The reading gains 18%. |
| Each node has its own phase | 26.4; 25.4; 27.2 | 2.4-2.6 | The leader's clock gains 4%. |
| Writes don't wait for the sending | 26.3; 26.6; 26.4 | 2.4-2.5 | That wait gains 4%. |
| Flushes 0.5 ms apart | 30.6; 25.6; 25.3 | 2.4 | Within the noise |
| Replies don't wait for the reading | 24.9; 26.4; 24.5 | 2.4-2.5 | No CPU, but it lost 2.2, 0.04 and 0.01% of the writes against 1.1, 0.001 and 0. |
| No acknowledgement of each fourth segment | 26.7; 25.5; 23.5 | 2.4 | Within the noise |
| Outcomes are chained every 50 ms | 25.5; 24.3; 25.6 | 2.4 | No gain, so it isn't built. |

At one legacy hall, a request took 52 to 53 µs with or without the timed reading, and 49 to 53 with rarer outcomes. Such a connection has 0.7 requests in a period, and its controller shares no packet.

## What failed, and what we got wrong

- **We expected a send just before each read to save 7%,** since Linux otherwise acknowledges two small segments with a packet of its own. In a profile those packets fell only from 2.5 to 1.8% of the CPU. It stays for the slightly smaller loss, and is the first thing to take out.
- **Refusing the polls of a connection with 16 open** was to save writes once deferring had failed. At 3 halls it lost 1.1, 0.5 and 4.0% of the writes against 2.6, 0.9 and 5.8, but 11, 3.5 and 42% of the polls against 0, 1.8 and 16. It also refused polls after an outage, so it is gone.
- **Larger budgets for a turn** lost 8% of the writes where the usual ones lost 0.08%, in single runs.
- **The first version collapsed at 3 halls,** and lost 57% of the writes. Each turn resumed one connection, whose backlog grew to hundreds of polls. Charging that excess to the next turns mended it.
- Cores beside other work varied by half from one run to the next, so only the idle machine's figures count.

## What it costs

- **A write may come late by its station's clock.** The checker found 1 to 5 in most runs of that collapse, and one each in 2 of 9 later runs at 2.5 and 3 halls. The last series had none in 7. We suppose that the station's TCP held them back for an acknowledgement, and so the node acknowledges each fourth segment. That acknowledgement later proved to do nothing, and [bug 3000](bugs/3000-late-read-hides-a-wait-in-the-station.md) has the trace and the fix. Eight more runs at 2 and 3 halls, with their logs checked, had none.
- Requests that are read together are all dated from the first. So a write passes its own connection's poll of the same registers sooner, as in [bug 501](bugs/501-a-write-and-a-poll-cost-each-other.md). With the top period forced on every simulated seed, that cost one healthy seed a poll and a write, and no promise broke.
- A write has up to 12.5 ms less for a stall.

## Other loads

| load, on nodes of two cores | writes lost | polls lost |
| --- | --- | --- |
| Scans on a tick, with one or two requests open, in one run each | none | none |
| Polls triple for 2 s, with two open, in one run | none | **11.5%** |
| One node down and only one loop on each other, with both kinds of address, in two runs of an early build on a busy machine | **0.68; 0.39%** | **32; 33%** |
| The same with 0.6.0 | 0.006; 0% | 16; 21% |

No scan lost a write without the timetable either, so the earlier 0.17% is still untraced, and the simulator's tests still allow 0.5%.
The single loop was our mistake: `plant run` chooses the number of loops by its own cores, and it had only four. So those rows say nothing of two loops.

## What is left

A full node spends 48% in its own code, where no function has 2%, 18% in sends and 18% in reads. Twice 0.6.0 would need about 18 µs a request, against 23 now.
A leader still can't slow down the polls that its peers relay. In a trace of an overload, one node had turns of 7 ms while another deferred nothing.
