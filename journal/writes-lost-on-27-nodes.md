# Writes lost by 27 nodes on one machine

## The problem

The whole plant on one machine [lost 0.5 to 2.4%](capacity.md#against-the-target) of 150,000 writes a second, with nine or ten cores idle. The model gate lost 0.005% at most, and the target is 0.01%.

**The cause was one core, which takes all of the disk's interrupts.** Commit 79311a5b cuts the loss to 0.002 to 0.038%, with a median of 0.014%. So the target is met in three runs of six, and **missed** at their median.
[Eight later runs](#a-second-measurement) lost 0.0001 to 0.16%, and three of them met it.

All runs are of 5 s, with thin LTO, on virtual machines with 32 AMD EPYC cores, a virtio disk with one queue, and ext4. Answers were checked, with no finding against qgate, and logs were not.
*The flood* is `qgate plant run --preset plant-flood --polls 0`, and *the normal load* is `--preset plant-normal`, both with one loop a node and the fence on.
Commit d3478434 has the trace and every switch, as a patch.

## The trace

Each node noted every flush, fill, seal and drop, and every turn over 8 ms with its core and its wait for it. A script looked up the simulators' cores every 25 ms.

| question | in the flood |
| --- | --- |
| When? | In every second, in spells of up to 300 ms. The first second had 10 to 65% of the loss. |
| Where? | In 322 to 374 of the 380 cells. |
| Why, by the nodes' counts? | 53 to 75% `controller_busy`, 18 to 37% `late`, 4 to 7% `no_quorum`, 3 to 4% `controller_silent`, and under 1% `held`. We didn't count elections. |
| The disk? | A flush took 0.7 ms at the median and 3 ms at the 99th percentile, in the worst spells too. |
| Sealing? | No round falls within such a run. |
| Filling log files? | With all of them filled beforehand, a run still lost 1.1%. |
| The long turns? | **505 of 541, in three runs, ended on core 31.** The loop seemed to run for three quarters of such a turn. |
| The simulators? | Their threads starved there too. The generator was up to 240 ms late at the normal load. |

In those three runs, 99.4% of the lost writes were scheduled within 50 ms of a loop's long turn on core 31, or of a simulator's thread being seen there. A loop alone goes with 52%, the controllers alone with 37%, and the stations alone with 3%.

Two controls confirm it. With the data in memory, both loads lost nothing. **With the whole run under `taskset -c 0-30`, four runs lost nothing,** and had a p99.9 of 14 to 17 ms.

### What that core did

| in one second on core 31 | qgate | the model gate |
| --- | --- | --- |
| Disk requests completed | 37,000 | 73,000 |
| Threads woken | 40,000 | 65,000 |
| **Interrupts sent to other cores** | **23,000** | **31** |
| Samples in `_raw_spin_unlock_irqrestore`, where time with interrupts off shows | 53% | 13% |
| Samples of the idle task | 6% | 48% |

A flush sleeps for its data, [for the inode](what-the-store-costs.md#the-flusher) and for the disk's cache. Each sleep ends on core 31, which must then wake the flusher's idle core through the hypervisor.
The model submits its flushes, so the kernel's workers finish them on core 31 itself.

This kernel is built without `CONFIG_IRQ_TIME_ACCOUNTING`. It charges the interrupts to whichever thread they hit, so that thread looks well served, and stays.

[We had met this core before](tail-latency.md), and kept nodes and simulators off it. Commit fbef64a6 removed that.

## The options

These ran in turn on one machine, with the trace on.

| | the flood: writes lost, % | its p50, ms | its cores | the normal load: lost, % |
| --- | --- | --- | --- | --- |
| As it was | 1.2; 2.2; 1.8 | 8.3-9.3 | 14.6-15.0 | 1.1 |
| Loops and flushers keep off the core | 2.3; 4.6; 2.0 | 8.7-9.5 | 14.5-15.3 | 0.31 |
| Flushes 4 ms apart | 0.43; 0.20; 0.47 | 9.5-10.0 | 12.3-13.2 | 0.45 |
| Both | 0.95; 0.069; 0.082 | 9.9-10.4 | 12.3-13.7 | |
| The flusher uses `io_submit` with `RWF_DSYNC`, and sleeps once | 0.005; 0.073; 0.007 | 7.7-8.0 | 12.7-13.5 | 0.009 |
| That, and the loops keep off, in one run | 0.002 | 7.4 | 12.0 | |
| **The flusher stays on the core** | 0.006; 0.008; 0.0003 | 11.6-13.6 | 11.3-13.3 | |
| That, and the loops keep off | 0.024; 0.011; 0 | 11.3-13.6 | 11.0-12.8 | 0.047 |
| The control: every process keeps off | 0; 0; 0 | 7.7-8.3 | 13.7-14.6 | 0 |

- **Keeping only the nodes off is worse than nothing.** The core then looks idle, and draws the simulated controllers.
- **The control is no change to a node,** so we didn't build it into `qgate plant run`.
- **`io_submit` is the fastest, but slows a crash.** A killed process with an AIO context closed its sockets after 36 to 71 ms, against 1 to 8 without one, in 11 trials each on a busy machine. Its stations and controllers would hear that much later.
  The store's crash tests also watch `fdatasync`, and wouldn't see such a flush.
- **io_uring** had no such delay, at 1 to 4 ms. It wasn't built. It needs new crash tests too, a fallback where it's forbidden, and an answer for a write that outlives its process. It is the next thing to try.
- **A flusher on that core** makes the same system calls as before, and is woken without a second interrupt. The core is now visibly busy, so other threads stay away.
  But 27 flushers queue there: a flush takes 3 to 4 ms, and there are half as many.

### Always, or only in a crowd

| three nodes | as it was | the flusher always on the core |
| --- | --- | --- |
| A normal hall: a flush, µs | 307-339 | 244-281 |
| The same beside 32 busy programs: writes lost, % | 0.05; 0.51; 0.86 | none |
| A hall's flood on eight cores: p99.9, ms | 15.6-21.0 | 17.3-18.0 |
| On 32 cores: p99.9, ms | 8.6-10.3 | 11.5-12.8 |
| The same on a second machine, with a busier host: writes lost, % | none | 0; **0.20; 0.11** |

We didn't trace the last row. Its long turns were on other cores. A time slice of 100 µs for the flusher was no cure, since one run of three lost 0.26%.

So the flusher moves only while other work takes a third of the machine, which is [the evidence that lengthens turns](crowded-machines.md#the-rule). A node with several loops and cores to spare never counts as crowded.
It also takes a disk with one queue, and at least 16 cores with the disk's among them. That number is a guess, which leaves small machines as they were.

## The result

These are alternating runs of the change and the commit before it, without the trace.

| | writes lost before, % | now | p50 before; now, ms | p99.9 now, ms | cores before; now |
| --- | --- | --- | --- | --- | --- |
| The flood | 2.0; 1.8; 2.5 | 0.0097; 0.0016; 0.019 | 8.1-8.3; 11.5-12.1 | 21 | 14.0-14.4; 11.3-12.4 |
| With `--seed 9` | 1.0; 2.1; 1.3 | 0.0019; 0.038; 0.018 | 8.0-8.4; 9.9-12.2 | 19-31 | 13.8-14.6; 10.9-12.5 |
| The normal load | 0.37; 0.098; 0.38 | none | 6.8-7.1; 9.1-9.8 | 18-19 | 9.5-10.6; 8.0-8.2 |
| A hall's flood | none | none | 1.5-1.7; 1.5-1.7 | 10.0-11.7 | 5.3-5.6; 5.3-5.6 |

The normal load had lost 0.02 to 0.2% of its polls, and now loses none. A hall's flood, in which no flusher moves, had a p99.9 of 7.5 to 10.4 ms before.

### A second measurement

That p99.9 looked like a cost, so commits f2ee8083 and dbabda7a ran five times each, in turn, with `--seed 73019`, which nobody had tuned on. Other changes lie between them too.

| | f2ee8083 | dbabda7a |
| --- | --- | --- |
| A hall's flood: p99.9, ms | 11.8; 8.8; 11.5; 11.4; 10.2 | 12.7; 12.9; 9.6; 11.4; 9.2 |
| Its p50, ms | 1.66-1.70 | 1.63-1.72 |
| Its cores | 5.59-5.75 | 5.55-5.72 |
| The flood on 27 nodes: writes lost, % | 2.8; 3.0; 2.2; 2.9; 0.37 | 0.029; 0.0016; 0.0001; 0.12; 0.007 |
| Its p50, ms | 8.6-10.0 | 12.9-13.7 |
| Its cores | 15.1-15.6 | 12.3-13.6 |

The hall lost nothing, and its p99.9 has a median of 11.4 ms with both. Five runs can't rule out a cost of a millisecond. On 27 nodes the model lost nothing in eight runs of ten, and 0.002 and 0.08% in the others.

[Three runs of 08e31002](figures-of-0.5.0.md#commit-08e31002), with full LTO on a busier host, lost 0.013, 0.018 and 0.155%. The last had a p50 of 18.4 ms, where 0.4.0 had 9.3.

## What is left

- **The median is 2 to 5 ms longer, and once 9,** and the queue of flushers will grow with the nodes on one disk. We didn't run more than 27. [Longer gaps between flushes](first-second-of-a-flood.md#flushes-that-queue) have since won a part of it back.
- **A host that takes the cores away still costs writes.** A trial of the same rule lost 0.36, 1.0 and 14% of the flood while the host took 1.7, 5.0 and 7.8 cores, and 0.03 to 1.5% of the normal load.
  The old build didn't run on that machine, so we don't know whether it would have lost less. Elsewhere it lost 0.8% with 1.9 cores taken.
- **The last 0.01% isn't traced.** A node takes 125 ms to see the crowd, and a flush on the full core sometimes took 24 to 54 ms.
- This says nothing about [105 separate machines](flood-on-a-slice.md), where each disk has one flusher.

## Wrong guesses

- **The disk's limit.** [We had blamed](tail-latency.md#twenty-seven-nodes-on-one-disk) its 40,000 requests a second, since data in memory and fewer flushes both helped. But the model gets 62,000 from it. Both had only spared the core.
- **The zeros for new log files,** which all nodes write in the same moments. Those moments lost less than others.
- **Sealing.** We built a switch against it before seeing that it never ran.
- **That the old cure would work again.** It had moved the simulators too.
- **That three clean floods cleared the flusher that always stays.** The next machine lost writes with it.
