# The polls that a last node lost

**Replaced.** No poll is refused for load since [polls are deferred](deferred-polls.md), so this exception is gone.

## Problem
When two nodes failed under 16,600 writes and as many polls a second, the last was said to leave 1.5 to 3.6% of its polls unanswered during their absence. The benchmark's own figure for that said 0.00%.

## The cause
**We first blamed the read-backs** that wait a second for a write of unknown fate. But the benchmark's stations never poll what they write, and a timeline of the lost polls showed none in the absence at all.
They all fell in the 100 to 300 ms after it, which the figure left out. Release 0.4.0 lost 278 to 1,760 there in each of six faults, which is 1.6 to 9% of the polls of the absence. The report now gives both figures.

Each node keeps the writes that expire without a quorum, up to 1,024 for each cell, and proposes them all when it returns. Logging those makes requests wait, so the loop is *pressed*, and [refuses polls](one-rule-for-overload.md) to save writes.
That saved none, since a node's fresh writes wait behind its expired ones.

## Options
The simulator ran 21 cells on one loop, with that load and two nodes away for 1.5 s. Each cell of the table has the polls that the last node lost, and then the writes that all lost after the return. Each is one run.

| | paused | killed | cut off |
| --- | --- | --- | --- |
| Before | 318; 1,770 | 1,760; 2,083 | 774; 3,211 |
| 32 expired writes in each of the node's own turns | 34; 1,633 | 9; 2,048 | 1,315; 5,494 |
| 8 in each | 2; 1,734 | 15; 6,370 | 128; 4,182 |
| 32 for each packet from the leader | 1; 1,535 | 11; 2,213 | 0; 3,751 |
| **No poll is refused in the aftermath** | 41; 1,731 | 51; 2,101 | 0; 3,270 |

A pace of the node's own failed because followers' turns are short while their leader has the work. The leader's pace looked best here, and also ended [bug 449](bugs/449-returning-nodes-refusals-cost-writes.md) in the simulator.
It is in the commit "Try proposing an outage's expired writes at the leader's pace". Two things ruled it out.

- **On real nodes of two cores it drew the overload out.** After a kill, the last node lost 3,300 and 3,900 polls over 1.5 s, where it had lost 1,200 without a pace. The machine was busy. We suppose that those loops had no time to spare, where the simulator's do.
- **A process's records are logged in the order of their ids.** So a leader that keeps writes back can log no address, and its controllers would wait for that too.

## The rule
A poll isn't refused if it came in an outage of its cell that is now over, or within half that outage's length after it, up to 2 s. It waits instead. The node asks only when it would have refused, so a healthy request pays nothing.
An overload that keeps costing a cell its quorum can suspend the refusals for a third of the time at most.

Our first form still lost 0.2 to 1.1% on real nodes, and 3.7% after an outage of 4 s. A loop's cells regain their quorums tens of milliseconds apart, and the first ones pressed it while the last still waited.
So a cell that has no quorum yet is spared during any other cell's aftermath.

| real nodes on ten shared cores, with one fault of each kind in a run | polls lost, as a share of those of the absence |
| --- | --- |
| Before, in two runs | 9.8 and 14.0% |
| The leader's pace, in two | 7.9 and 17.3% |
| The first form, in four | 0.17, 0.67, 1.1 and 3.7% |
| The rule, in five: three of 1.5 s, one of 1 s with source addresses, and one of 4 s | None |

These rows are from different commits, on a machine whose other load varied. The last also has the other work on capacity that landed meanwhile, so only the simulator shows the rule's effect by itself.

## What is left
- The simulator's stations poll what they write, and still lose up to 1% of their polls. In 60 runs, none of those was refused, timed out, or was sent during the absence.
  Each was given up after a later write of its connection had come, as in [bug 501](bugs/501-a-write-and-a-poll-cost-each-other.md). After a pause that is 5 to 136 of 14,000, all in the first 200 ms.
  The test held one seed of each fault to 0.5%, which 3 of 20 pauses exceed, so any change could fail it. It now checks those facts for each lost poll of eight seeds, and holds their sum to 0.5%.
- Up to 1.1% of those stations' polls are answered only after a second, behind the read-back of a write that may still arrive. P4 demands that wait, and a station with a timeout of a second loses them.
- Bug 449 stays open. It needs the expired writes to have a sequence of their own.
