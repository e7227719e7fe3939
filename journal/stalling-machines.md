# Small machines that stall

## Problem
On two-core virtual machines, a flood kept a node's machine 1.4 times as busy as HAProxy did, and every run that lost many writes also had elections.
We suspected the elections of causing the losses, and the CPU of causing the stalls.

All runs here are a slice of the plant: 22 cells on 12 machines, with stations and controllers on 6 more. They carry 8,700 writes and 34,800 polls a second
for 13 s, and each controller takes 32 requests at once. "Busy" is the median node machine's cores, with the network's tunnel. The switches are in commit 8b773f4.

## Do elections cost writes?
Real stalls come when they like, so two runs with ten times the patience (`K_SUSP=200`) showed nothing: they lost no write, and neither did three of the others.
The simulator can repeat a stall. It froze one node and its packets, in six cells with links of up to 2 ms. Each figure is the mean of 20 seeds.

| the freeze, ms | 15 | 22 | 26 | 30 | 35 | 40 | 50 | 70 | 100 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| New terms, with the lead's return | 0 | 3.4 | 4 | 4 | 4 | 4 | 4 | 4 | 4 |
| Writes lost | 0 | 0.1 | 0.1 | 0.05 | 1.9 | 3.3 | 6.3 | 11 | 20 |
| Writes lost with ten times the patience | 0 | 0 | 0 | 0.1 | 2.7 | 6.1 | 13 | 22 | 37 |

An election that wasn't needed costs a tenth of a write, and one that was needed halves the loss. So the elections mark the stalls, and don't cause the losses.
We left the patience alone, and added a test of the short freeze.

## Packets

| two runs each | busy | packets a write | p50, ms |
| --- | --- | --- | --- |
| HAProxy | 0.67-0.82 | 9.6-9.8 | 3.0-3.9 |
| The floor gate, with a batch every 2 ms | 0.85-0.87 | 11.8-11.9 | 8.0 |
| As it was | 1.01-1.05 | 11.1-11.6 | 10.4 |
| Reno in place of BBR | 1.06-1.08 | 10.9-11.7 | 10.2-11.1 |
| No sending threads | 1.05-1.06 | 11.5-11.6 | 9.9-10.0 |
| Deferred marks and light sweeps | 1.06-1.07 | 11.4 | 10.2-10.5 |
| Those, and the third copy every 5 ms | 1.03-1.06 | 11.2-11.5 | 10.1-10.8 |
| Those marks and sweeps, with packets and flushes every 2 ms | 0.85-0.93 | 9.2-9.7 | 11.5-12.1 |
| The same with turns of 2 ms | 0.87 | 9.0-9.1 | 12.0-12.6 |

Only fewer packets helped. The pacing rule couldn't see that, because it times `send`, and a tunnel does its work after `send` has returned.

## Choice
The packet gap is now at least two of the shortest round trips to a peer, and at most 2 ms. A network that is slow for want of CPU gets fewer packets, and a quick one is unaffected.
We use the shortest round trip and not the smoothed one, which includes the peer's own gap and would feed on itself.

| three runs in turn | busy | p50, ms | writes lost, of 113,243 | received late |
| --- | --- | --- | --- | --- |
| 515d270 | 1.04-1.07 | 9.3-10.4 | 190, 368, 7 | 34, 59, 1 |
| 910e6fc | 0.96-1.01 | 10.7-10.9 | 280, 47, 79 | 259, 13, 4 |
| The floor gate | 0.87-0.94 | 7.6-8.0 | none, since it has no deadline | 164, 264, 85 |
| HAProxy | 0.75-0.83 | 2.2-2.6 | none | none |

The CPU is now within a tenth of the floor's. The losses didn't move, so CPU isn't what sets off these stalls: the generator's own p99.9 was 18-23 ms under every gate.
The floor gate would have lost about as many writes if it had had a deadline to keep.
