# The plant on half the machines

## The problem

Release 0.2.0 carried the plant's flood on 210 two-core nodes. The target was 105, with under 1 in 10,000 requests lost beyond the model gate's loss, and no broken promise.
**It is missed.** [Rehearsals on six nodes](crowded-machines.md) lost a few in 10,000, which was too hopeful, since they had few of the slower machines.

## The runs

Commit ae9eddd ran with 95 four-core machines for the stations and controllers. The load was 150,000 writes and 600,000 polls a second for three minutes, which is 27 million writes.
Each column is one run, and [the reports](plant-reports/ae9eddd/qgate.txt) have the rest.

| | qgate | the model gate | HAProxy |
| --- | --- | --- | --- |
| Writes lost | 51,565, or 0.19% | 1,327 | none |
| Polls lost | 0.05% | none | none |
| Writes received over 50 ms after their send | 17,562 | 20,235 | 3,060 |
| p50; p99; p99.9, ms | 12.5; 35; infinite | 10.8; 33; 49 | 2.5; 21; 28 |
| The gates' cores | 30 | 18 | 23 |
| Packets sent for each request | 1.37 | 2.02 | 2.01 |
| The median machine's CPU, from outside, with the simulators' machines | 83% | 90% | 92% |
| Cores that the host took from the median node's machine | 0.06 | 0.14 | 0.18 |

The busiest machines were at 100% under every gate, and the host then stops them for tens of milliseconds. The model delivers most of those writes, since it leaves the relay's hop out of their age.

**P2 didn't hold as the controllers saw it.** Of the 17,562 late writes, 1,425 came within 50 ms of reaching their node. Another 16,084 left the node in time, and were delayed before they reached it or after the fence.
The other 53 are in doubt, so the log has no time for them. No logged wait passed 44.3 ms. **The log marks only 1,082 of them as late,** because a node sees neither a delay before
arrival nor one that is shorter than a delayed acknowledgement. No other check failed.

## The worst cells

Five of the 35 groups of nodes had 56% of the loss, and 15 lost under 0.07%.

| group | writes lost | writes a second | the most that the host took from one of its machines |
| --- | --- | --- | --- |
| 23 | 1.57% | 5,020, the most of any | 0.19 of a core |
| 11 | 0.59% | 4,279 | 0.33, the most of any |
| 31 | 0.52% | 4,267 | 0.11 |

The worst cell, h6-c248, is in group 23 and lost 2.7%. The next, h8-c335 in group 31, lost 1.9%, and both have about twice the mean load. So the loss follows load and stalls. That is a correlation,
and we traced single writes only in the rehearsals. The lead changed 900 times without a fault, so stalls still start elections.

## The flood with faults

Each fault hit a group of its own, several at a time. The cells had no addresses of their own. The costs are those of the stations on the other two nodes, in ms of their writes, and include the steady loss.

| fault | how many | cells that it led: median; worst | cells that it followed |
| --- | --- | --- | --- |
| A pause of 0.3 or 3 s | 7 | 23; 44 | none |
| A kill | 4 | 42; 50 | 0; 30 |
| A power cut | 3 | 291; 305 | 16; 17 |
| A machine cut off for 6 s | 3 | 844; 939 | 0; 59 |
| A machine destroyed, and replaced after 110 to 150 s | 2 | 876; 876 | 76, over 172 s |
| Two nodes paused for 2 s | 2 | All writes, and no poll | |

A silent machine gives no evidence, so controllers that had a write in flight are held for `transit_max_ms`. A source address would end those holds. The first replacement started on an empty disk,
and led its cells again 10 s later.

The checker found 9,377 late writes, of which the log marks 492. It also counted 20 as "held up by a long cut", since we had declared a window of 18 s for cuts that lasted 6.
No write of that run took over 137 ms, so no cut held one up. The reports of 32 nodes' machines were collected too early, which leaves only the CPU and packet counts short.
A first attempt started its hosts a second before the load, so their stations never began.

## Failover on six nodes

Commit 69896be had 15 pauses and 15 kills at the same density. The leader's cells lost a median of 15 and 14 ms, where three times the model's median write is 29. The worst were 26 and 55.
Followed cells lost 1 and 78 writes in all.

## What we would do next

1. Take the 0.12 of a core that a node uses beyond the model's out of its user time, since the stalls begin at the quota.
2. Let a stalling leader hand its cells to a peer that doesn't stall.
3. Mark late writes from the controller's TCP timestamps, where it sends them.
