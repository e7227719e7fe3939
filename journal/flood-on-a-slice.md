# The plant's flood on a slice of six nodes

## The question

Does the plant's flood, with its polls, miss the deadline for under 0.01% more of its writes than the model gate, on 105 nodes of two cores? A write misses if it is lost, or is received over 50 ms after its send.
[The last run](plant-on-105-nodes.md) missed 0.256% against the model's 0.080%.

One machine can't answer this. On small rented machines a tunnel carries each packet on the node's own cores, a hop takes about 1 ms, and the host takes the cores away at will. Loopback has none of that.

**The slice missed 0.020% more than the model, so the whole plant was not run.** Where the host takes a third of a machine or more, the gap is far larger.

## The method

The smallest cluster that has the plant's density and more than one group is six nodes of two cores, with six four-core machines for the stations and controllers. It carries 22 of the 380 cells: 8,684 writes and 34,737 polls a second,
with Zipf 0.3 and controllers that take 32 requests at once. The gates ran in turn on the same machines, the fence was on, and every answer was checked. The model had batches every 2 ms and turns of 1 ms.

We fixed the rule beforehand. The slice passes if qgate's share of missed writes, and its share of unanswered polls, are each under 0.01% above the model's, summed over the runs.

Five clusters took 32 core-hours in all, and each had its question written here first. All had AMD EPYC cores, whose speed can differ twofold between machines. *Stolen* is the most that the host took from any node's two cores, as a run's mean.

## The result

These are four rounds of 30 s on the fifth cluster, with 260,554 writes a run. Both programs are the package's build. The logs of 17ab15cd were checked too, and [the reports](plant-reports/17ab15cd) have the rest.

| | 093ef182, before the two fixes | 17ab15cd | the model gate |
| --- | --- | --- | --- |
| Writes lost | 18; 1,602; 2,285; 134 | 0; 0; 180; 0 | none |
| Writes received late | 0; 94; 200; 43 | 0; 0; 43; 0 | 10; 0; 6; 0 |
| **Missed in all** | **0.42%** | **0.021%** | **0.0015%** |
| Polls lost | 0.055% | none | none |
| p50, ms | 12.9-14.8 | 10.1-10.5 | 7.5-8.1 |
| p99, ms | 19-48 | 16-18 | 15-19 |
| The six gates' cores | 1.2-1.4 | 1.2-1.3 | 0.9 |
| Cores stolen | 0.51; 0.44; 0.69; 0.06 | 0.32; 0.28; 0.16; 0.17 | 0.49; 0.22; 0.28; 0.30 |

**The old build met worse hosts, so the fixes did not gain twentyfold.** Only the median's gain of 2 to 5 ms repeated in every round.

All 223 misses came in two moments of one run, when one machine's packets were held up for 40 ms or more. Of the late writes, 15 came within the deadline of reaching their node, and 28 had left it in time. No other check failed.
We didn't trace those stalls. The same machine had one in the old build's next run and none under the model, so our larger writes to its disk are a suspect.

## Where a write's time went

A throwaway build with thin LTO stamped each write at eight points. The commit "Keep the trace and the switches that were tried on the slice" has it.

| mean ms, in one run | |
| --- | --- |
| Its age when it is read | 1.8 |
| **Waiting for its connection's earlier polls** | **3.2** |
| The relay, if it needs one | 4.3 |
| The commit | 6.8 |
| From the commit to the send | 0.4 |
| Outside the nodes | 1.9 |

### A wait for polls that could not end in time

A write waits a tenth of its deadline for earlier polls of other registers. On a crowded machine those polls gather for 10 ms and take 20, so most writes waited in vain, and only then began their commit.

| option | verdict |
| --- | --- |
| No wait | The median fell from 16 to 11 ms, but it breaks the promise of [bug 109](bugs/109-write-passes-polls-at-once.md). |
| Always wait at the leader | On an idle machine the polls end in 1 ms, and the write would keep those behind it waiting for 5. Not built. |
| Let the leader look for the station's polls | It can't see those that still wait on their own node. Not built. |
| **While polls gather, commit at once and wait at the leader** | Chosen. The commit hides the wait, and the promise is unchanged. |

The proposal carries the time that is left, since a converted time could come early. A write used to find its station's polls gone, so those that are still gathering now go ahead of it in the same packet.

### A reset that a delay caused

Some controllers got no write for 700 ms after a stall of 30. That was [bug 1000](bugs/1000-delay-passes-for-a-lost-write.md), and drops as `controller_busy` were over half of the loss in one traced run. The longest spells of them began with a reset.

A write that is really lost still ends its connection, and the next still waits for 34 reads, one after another. A line that resets its own connection knows that it held only 2 to 28 requests, and could ask for fewer.
We didn't build that, since the count protects the order of writes and such losses were rare.

## A machine that the host starves

On the third cluster the host took up to half of one or two machines for minutes. These are five rounds of 20 s, with both fixes and thin LTO.

| | writes missed, % | cores stolen |
| --- | --- | --- |
| qgate | 0.82; 3.2; 0.42; 1.3; 0.54 | 0.52-0.98 |
| With turns of 1 ms | 2.2; 1.6; 4.1; 2.1; 1.4 | 0.71-1.08 |
| Those, without bare ACKs | 0.36; 2.1; 0.13; 1.6; 0.73 | 0.28-0.85 |
| The model gate | 0.12; 0.07; 1.9; 0.10; 0.23 | 0.46-0.96 |

Runs a minute apart meet different hosts. So the fourth cluster ran once for 300 s, and switched eight things at random in each second. It missed 1.07% in all, with 0.64 of a core stolen from one machine.
The figures are from a regression that allows for each second's stolen time. Their standard errors are 0.15 ms and 13%.

| switch | the mean write, ms | missed writes in a typical second |
| --- | --- | --- |
| No real time | +0.3 | +9% |
| No questions to the controllers' TCP | 0 | +10% |
| Turns of 1 ms | -2.3 | -6% |
| No elections after stalls under 100 ms | 0 | -20% |
| No leases | 0 | +12% |
| Polls gather for 20 ms | -0.3 | -24% |
| No bare ACKs to stations | -0.4 | -10% |
| No limit on a turn's reading | -0.1 | +2% |

**None of them is the cause,** and none is shipped. Turns of 1 ms cost about a fifth more CPU, and the longer gap adds 6 ms to a poll. Avoiding bare ACKs saves 23% of the packets, but [hides a station's close](cost-of-the-stations-side.md).

The starved loop lost its core in every stage, and about two thirds of that time fell within its turns. Three things are known to count against us, and we don't know that they add up to the gap:

- We stop sending at an age of 43 ms, where the model's write has 50 and only then counts as late.
- Our median is 2 to 4 ms longer, and our loop needs 1.4 to 2 times the CPU, for all of which the host can stop it.
- After a stall, a write that has another request behind it is dated from the stall's start. That made up to a fifth of the lost writes seem over 5 ms older than they were.

### What we got wrong

- **We took three good runs for a cure.** On the second cluster, short turns without bare ACKs or resets missed 0.02 to 0.04% where the model missed 0.09 to 0.84%. But the starved machine there ran stations, and the third cluster reversed the order.
- **We suspected the questions,** since each opens a raw socket that hears a whole host. Switching them off changed nothing.
- **We suspected TCP's short timers,** which do fire without a loss. Three runs without them missed 0.05 to 0.25%, and three with them 0.01 to 0.56%.

### What we would try next

1. Hand a starved node's leads to its peers. A write crosses its leader's tunnel four times, and only twice that of a node that relays it. The rule for [a bad cable](lossy-peer-links.md#a-bad-cable) has the shape, but its evidence takes too long to clear.
2. Find out whether sealing, or filling a log file, stalls such a machine's network.

## The loss of 27 nodes on one machine

[That loss](capacity.md#against-the-target) was [traced later](writes-lost-on-27-nodes.md). Here we ran 6 of the 27 nodes at their share of the load, with a skew that keeps the busiest controller at 566 writes a second. On eight Intel cores and on four they lost nothing.
On three, which they filled, they lost 15%, and 2% without real time, where the model lost none. Most of those drops were `controller_busy`, and the busiest cell lost most. These are single runs of 5 s.
