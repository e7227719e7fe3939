# Small and crowded machines

## The problem

On two-core machines at twice the plant's density we lost 0.8% of the writes and 0.9% of the polls, where the model gate lost none. At four times we lost 55%,
which was worse than 0.2.0. With 27 nodes on one machine we took twice the model's CPU. [The old pace](one-rule-for-overload.md#gaps) was meant for all three.

A throwaway patch stamped each write at six points, in qgate and in a copy of the model. The loads below are the flood of 22 cells for 10 s, on six two-core nodes
(*twice*) or on three (*four times*). Each figure is one run. The same build varies about threefold between runs, so we acted only on what repeated.

## What the trace showed

| mean ms at twice the density | in the socket | age at the leader | commit | the controller's round trip | p50 in all |
| --- | --- | --- | --- | --- | --- |
| The model gate | 0.7 | not comparable | 5.6 | 3.4 | 9.7 |
| The old pace | 0.9 | 4.0 | 7.8 | 2.9 | 12.5 |
| Without its gaps for packets and flushes | 0.9 | 4.5 | 6.3 | 3.3 | 10.6 |

- **The host stops a machine that has used its quota,** for 15 to 28 ms in a period of 100 ms. Nearly every lost write met such a stall. The tunnel that carries the packets
  is most of that CPU, so it's the number of packets that decides.
- **The gap between peers' packets saved almost none of them.** A node sent 14,000 packets a second, and at most 2,000 went to its peers. The rest are polls and answers.
- **The tunnel preempts the loop after each send.** At four times the density, a turn of 1.1 ms of CPU took 3 ms.
- **A stall of over 25 ms starts an election,** which lost 50 to 170 writes where the stall alone lost under 20.
- **After a stall, writes seemed older than they were,** by 11 ms at the 99th percentile. A bound on the leader's clock was kept for only 20 ms, so a loose one replaced it.

The model leaves the relay's hop out of a write's age, and has no margin for the wire. So it delivers late what we drop, and the fair comparison is of writes lost or late.

## What each change gained

These runs add one change after another, with the overload rule switched off.

| writes lost | twice | four times |
| --- | --- | --- |
| No gaps for packets or flushes | 1.0% | 46 to 49% |
| No elections after a stall | 0.5% | 35% |
| Polls and their answers leave every 10 ms | 0.09 to 0.18% | 25% |
| Real-time priority, in place of that | 0.24% | 17% |
| Both | 0.02 to 0.04% | 7.8% |
| Both, with turns of 2 to 3 ms | 0 to 0.04% | 1.2 to 15% |

Data folders in memory left 12% lost at four times, and a flush every 4 ms made it 45%. A nice value of -15 did nothing, since the tunnel is in another control group.

## The rule

The old evidence was how late a sleep ended. That falls as turns lengthen, so it never reached the 2 ms that a crowded machine needs. A node now reads the idle time of its cores,
and takes away its own CPU. What remains is *other work*, and one number then sets all the gaps.

| load | other work | turns |
| --- | --- | --- |
| A node with a machine of its own | none | 0.2 ms, or as long as its work takes |
| A hall's flood with its simulators, on 32 cores | about a quarter, by their CPU times | 0.2 ms |
| 27 nodes on 32 cores | over two fifths, likewise | 2 ms |
| Two-core machines behind the tunnel | 45 to 70% | 2 ms |

**The ramp from 33% to 40% is fitted to these loads,** and isn't derived. It trades the wait for CPU: on a crowded machine the median rises from about 3 ms to 6.5.
A light load would pay that wait and save nothing, so long turns need eight busy connections.

**The ramp alone was wrong for a hall at 140,000 writes a second.** Its peers and simulators took two fifths of 32 cores, and turns of 2 ms lost 0.1 to 0.8% of its writes, against 0.005% before.
A node with several loops has cores for its load, so it now keeps short turns. Commit 569d539 then lost nothing in four runs of six, with a p99.9 of 7 to 11 ms.
In the other two, other work had the machine, and the model gate lost as much as our 2 to 5%. One of them had a finding of the checker, whose kind we didn't keep.
With 500,000 pipelined writes it lost 0 to 0.6% in six runs, and two had a p99.9 inside the deadline.

A poll waits for company only at a controller that takes several requests at once, and an answer only while its connection has others under way. A station that asks one thing
at a time never waits for its answer. Our first patch also stopped reading a connection while its answers gathered, which cost its writes up to 10 ms.

## Real time

**A wrong guess** was that what helps on two cores helps everywhere.

| | ordinary | real time |
| --- | --- | --- |
| Three nodes on one core: writes lost | 2.7% | 68%, since the kernel's workers never finish a flush |
| Nine nodes on eight cores: p99, ms | 12 | 25 |
| The same with only the flush threads in real time: cores | 2.6 to 2.7 | 2.8 to 3.0 |
| Twice the density: writes; polls lost | 0.27%; 1.5% | 0.01 to 0.05%; none |

So a loop takes that priority only while between 0.1 and 1.5 cores are idle, and drops it after 16 turns without a rest. The first limit was 10 ms without a rest, but a stall of the
machine used that up just when the priority was needed. The flush thread stays ordinary. Commit 2d91724 has the version with a real-time flush thread and no upper limit.

## Stalls

Each false alarm now doubles a peer's allowance, from 5 ms up to 20, and a minute without a stall ends it. This undoes [an earlier choice](failover-cost.md) for machines that keep stalling.
A real failover there costs up to 15 ms more of its writes, or about 20 writes, which is less than one needless election cost. A bound on a clock is now kept for a deadline.

## Polls first

In a failover, polls and writes began to be refused in the same moment, although the writes would have fitted. Polls are now judged after 25 ms of pressure, and writes after 100.
A turn admits 48 requests in place of 32. With 64, four times the density lost about half as many writes, but one core lost three times as many.

## Where it ends

These are runs of commit 69896be and the builds just before it, in turn with the others.

| lost | qgate | 0.2.0 | the model gate |
| --- | --- | --- | --- |
| Twice the density: writes | 0 to 0.08%, and 1.0% in one run of seven | 0.96% | 0 to 0.04%, and up to 0.07% late |
| Its polls | 0 to 0.007%, and 1.9% in that run | 0.96% | none |
| Four times: writes | 8.9 to 11.6%, and 1 to 2% late | 27 and 40% | 0.01 to 0.2%, and 0.3 to 1.2% late |
| Its polls | 5 to 11% | 23 and 37% | none |

The target of 0.5% at four times is **missed**. Our nodes take 0.17 more of a core than the model's, nearly all outside the kernel, and at the quota that lengthens every stall.
One run lost only 0.4%, when the host took 0.16 of a core from each machine and not 0.3.

## A test that failed on the way

The simulator's healthy plant lost one poll in its last 30 ms. We first blamed the new bound on clocks, and then the rule by which a write gives up a poll. The trace showed that ending
a run let a packet overtake an earlier one, which ended a session. The test is unchanged, and the simulator now keeps that order.
