# Where a write's time and CPU go

## The problem

A write's median was twice the model gate's, and each change of a gap moved it by more than any change of the code. We needed to see the stages.

## The trace

A throwaway patch stamped each write at six points, and a copy of the model at three. These runs are from before the turns were shortened, on eight cores that
a hall's flood nearly fills. Times are in ms.

| a hall's flood | in the socket | to the leader | to a follower | its flush | the acknowledgement | to the send |
| --- | --- | --- | --- | --- | --- | --- |
| Old gaps, middle fifth | 0.62 | 0.52 | 0.76 | 1.41 | 0.87 | 0.33 |
| Old gaps, slowest 0.1% | 2.25 | 2.61 | 1.43 | 1.89 | 2.25 | 3.56 |
| Turns of 200 µs, middle fifth | 0.38 | 0.32 | 0.47 | 1.06 | 0.56 | 0.23 |
| Turns of 200 µs, slowest 0.1% | 1.53 | 1.84 | 1.06 | 1.00 | 2.40 | 14.31 |

The model's middle fifth took 0.42 to reach the leader, 1.05 to commit and 0.16 to be sent. Its slowest 0.1% took 1.85, 4.45 and 1.79.

- **Every hop paid for the turn's gap,** which a slow flush had stretched to nearly 1 ms. [The pace](one-rule-for-overload.md#gaps) no longer looks at the flush.
- **The slowest writes wait for their controller,** not for the log. A busy controller takes one request at a time, and a full loop comes back to it only once in a turn.
- **On a normal day the flush is nearly all of it.** With no gap between turns, a write waited 1.07 of its 1.65 ms for the flush, where the model's whole commit took 0.69.
  Flushing at once gave a median of 0.88 ms. We keep [the wear](flush-schedule.md) instead.

## The order of a turn

Packets now leave before the controllers are served, since a write waits for the peers three times and for its controller once. Answers are read before that, so polls lose no turn.
Sending first, without that early read, took 0.1 to 0.2 ms off a flood's median in three pairs of runs. With it, a normal day gained 0.03 to 0.13 ms, and crowded nodes nothing.

## The slowest writes, beside the model's

Commit ae9eddd and the model each ran a hall's flood twice on an idle 32-core machine, with the same stamps. Each figure is a mean in ms, and a pair is the two runs.
[The figures of 0.3.0](figures-of-0.3.0.md) has the untraced results.

| | in the socket | to the leader | to the commit | to the send | in all |
| --- | --- | --- | --- | --- | --- |
| qgate, middle fifth | 0.19 | 0.14 | 1.13; 1.10 | 0.10 | 1.56; 1.52 |
| The model, middle fifth | 0.16 | 0.12 | 0.91; 0.92 | 0.09 | 1.27; 1.29 |
| qgate, slowest 0.1% | 2.7; 3.9 | 1.9; 3.4 | 10.1; 9.9 | 8.6; 7.2 | 23.3; 24.4 |
| The model, slowest 0.1% | 1.1; 0.8 | 1.7; 1.0 | 7.3; 7.8 | 3.4; 1.7 | 13.5; 11.3 |

- **The commit is three quarters of the middle write's gap,** at 0.2 of 0.26 ms. Waiting for a station's earlier writes cost nothing.
- **The slowest writes come in a few spells.** They fell in 6 to 11 of a run's 200 spans of 50 ms, for both gates, and the commit was their longest stage.
- **We recover from a spell more slowly.** Of the 11.4 ms between the tails, 5.4 were spent waiting for the controller, 2.4 in the socket, 2.4 on the commit and 1.3 on the way to the leader.
  A slow write's round trip to its controller then took us 3.0 ms and the model 1.2, against 0.3 at other times. That points to full loops.

These tails are worse than the untraced ones, which are under 8 ms for both gates. The traced qgate also lost 2 and 144 writes, which the table leaves out. We didn't find out whether the
tracing or the machine was the cause, so the table shows a bad spell and not the usual one.

## The CPU, beside the model's

`perf` sampled 3 s of the 27 nodes, once for each load and gate. qgate was ae9eddd with thin LTO, which costs about a tenth more user time than a release. The figures are µs for each request.
Samples are grouped by their symbol's name, so inlined code counts for its caller.

| | 150,000 writes: qgate | the model | normal load: qgate | the model |
| --- | --- | --- | --- | --- |
| **In all** | 89.1 | 54.3 | 73.0 | 54.1 |
| **The kernel** | 56.7 | 47.2 | 51.5 | 48.1 |
| The network | 22.8 | 22.1 | 19.6 | 22.6 |
| Scheduling, wake-ups and timers | 15.1 | 8.8 | 14.5 | 8.3 |
| The disk | 2.5 | 2.4 | 2.9 | 2.6 |
| The rest of it | 16.3 | 13.8 | 14.5 | 14.6 |
| **User code** | 32.4 | 7.0 | 21.5 | 6.0 |
| The gate, or all the model's own code | 5.4 | 2.5 | 3.0 | 2.1 |
| The node's loop and sockets | 4.1 | | 3.1 | |
| TLS, hashes and signatures | 3.2 | 2.6 | 2.9 | 2.0 |
| Encoding and decoding | 3.2 | | 1.5 | |
| The engine | 2.7 | | 1.7 | |
| The standard library's generic code | 2.5 | | 1.6 | |
| Consensus | 2.3 | | 1.2 | |
| Copying | 2.0 | 0.6 | 1.0 | 0.5 |
| Devices | 1.8 | | 1.4 | |
| The allocator | 1.3 | 0.2 | 0.7 | 0.1 |
| The rest of libc | 1.2 | 0.9 | 1.2 | 1.0 |
| The store | 0.9 | | 0.7 | |
| Clock reads | 0.8 | 0.2 | 0.8 | 0.2 |
| Admission, pacing and the rest | 1.0 | | 0.7 | |

By thread, the loops took 74.5 µs of a write, the flusher 10.2, asking peers for their heads 1.6, sealing 1.3, handshakes 0.7 and signing 0.4. At the normal load they took 57.1, 11.7, 1.7, 1.0, 0.8 and 0.5.

User code is 25 of the 35 µs between the gates, and no function has more than 1.8. [Prefetching](cache-misses.md) had already taken a quarter off it. In the kernel, the network costs
both the same, and two thirds of the gap is scheduling. We suspect the hand-over to the flusher, but didn't separate it.

The profiled qgate lost 1.7% of the 150,000 writes. At the normal load it lost 0.03% of the writes and 0.3% of the polls. The model lost 0.004% and nothing.

## A wrong guess about failover

Commit c1f1f20 cost 15 to 22 ms of the other stations' writes for each paused or killed leader, where 78d0991 had cost 3 to 4. We suspected the gap between packets.
[The cause](failover-cost.md#a-lease-for-the-last-writes) was a busy machine, on which full loops refused writes.
