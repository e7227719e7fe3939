# What a failover costs on real processes

## Problem
In a hall's flood, a paused leader cost the other nodes' stations a median of 67 writes and at worst 333. The target is 36,
and the simulator lost 4 or 5. Even a follower's fault or a stalled disk lost writes. We guessed at a lack of CPU.

## How we found out
`qgate plant faults --keep` gave each lost write's reason and time. Beside them we laid, for every 10 ms, each loop's turns, its
longest turn, its CPU time and its wait for a core. That showed three causes, of which only one was our guess.

| sign | cause | fix |
| --- | --- | --- |
| Both loops of a node stood still for 25-35 ms just after it took over, using no CPU and waiting for no core | Dialling the controllers took the process past a power of two of descriptors. Linux then doubles the table, and in a threaded process waits for an RCU grace period. | Grow the table at start-up, in the simulators too (`open_files.rs`). |
| Most losses were `late`, at a node whose turns took 2-5 ms | Stations got 100 µs a turn and controllers as long as they liked. A busy loop served polls while writes aged in their sockets. | Controllers get short spells, nearest deadline first. Stations may take a third of the time. |
| One node led 28 or all 42 cells | The lead went back only after 2 s, and the next fault came sooner. | 250 ms, or 2 s for a link that keeps breaking. |

The worst of three faults of each kind, in the cells that the node led, on 24 cores of a machine that was also compiling:

| version | pause | kill | cut | stalled disk |
| --- | --- | --- | --- | --- |
| As it was | 961 | 93 | 767 | 2,440 |
| The table, and spells for controllers | 170 | 34 | 89 | 0 |
| and the quicker return | 17 | 62 | 21 | 0 |
| the same with three loops | 12 | 15 | 13 | 0 |
| the same with four | 17 | 14 | 9 | 0 |

A cut link, which puts nearly every cell on one node, still cost up to 218. The saturated node's own writes entered the chain 10-20 ms
old, and expired behind younger ones. Giving stations their third, and ranking a controller by its oldest write in place of its
first, brought five such cuts to 0, 0, 0, 0 and 4. [The figures of 0.1.0](figures-of-0.1.0.md#faults) have the final ones.

## Choice
All three fixes, and still two loops. A third costs 0.9 cores in a healthy flood, and a changed default would stop old and new nodes from linking.

## What failed, and wrong guesses
- **Evening out the survivors.** We thought that one survivor would win all the elections, since it tends to have the longest logs, and
  added a handover between the two. In 36 faults it moved a handful of cells: the elections were already even. We took it out.
- **One length for every spell.** With 100 µs at the end of a turn too, new requests were left over, the loop seldom slept, and a flood
  took 5.1 cores in place of 4.6. The last spell is now 300 µs.
- **A node that wasn't back yet.** In the mixed campaign a few single faults cost over 1,000 writes. Each followed a wipe or a rollback. `status`
  had called that node up before it had loaded any cell, so the next fault made two. An operator would have been misled in the same way.
- **An abort on exit.** A trial of old and new nodes together ended with one SIGABRT after a clean shutdown. The crypto library frees its
  random generator in an exit handler, and aborts if a new thread then shakes hands. With the exit slowed by 200 ms it aborted 9 times in 9,
  and after skipping the handlers, never.
- **A second without a bridge.** On separate machines a cut link once stranded a node's stations for 1.1 s. A script gave the same with one slow
  flush: the third node's candidacy ran out, it blamed its disk, and so was unfit to lead for a second. But with the other two cut apart, every
  commit needs that disk anyway. Such a candidate now waits for its flush.

## Left
- A leader that loses only its controllers costs about 50 ms of writes, the time that it takes to be sure.
- A leader that can send but not hear costs up to 17 ms, because its last writes hold their controllers until they expire.
- If a controller's answer is lost, its line waits for the device to repeat it. We can't tell that from a slow answer.
- The mixed campaign, on 20 busy cores with 250 ms between faults, still has rare single faults that cost 100 to 800 writes. Those that we traced hit a node that was leading all 42 cells, and were 17 to 28 ms of that load.
  [The longer hold](deadline-as-lease.md#a-network-that-stalls) has since made the worst cases worse.

## With one loop
[One loop](one-loop.md) made a failover dearer than it was with two. In three runs of d6a5862 on an idle machine, the median pause cost 8 ms of the other stations' writes and the worst 242,
where 36dc325 had 2 and 5. We laid each drop against the time since its fault, for ten pauses of 300 ms on a machine that was running tests too. The table counts all
stations' drops but those that were late on arrival.

| ms from the pause | drops | mostly | what was going on |
| --- | --- | --- | --- |
| -5 to 5 | 228 | `no_quorum` | These were in the old leader's hands, or held behind one that was. Their number follows the median latency. |
| 5 to 100 | 250 | `no_quorum` | New terms began after 25 to 55 ms, and then commits were slow. |
| 300 to 400 | 156 | `no_quorum` | The node woke, and relayed some 8,000 old requests as fast as it could read them. |
| 550 to 650 | 167 | `held`, `no_quorum` | The lead of all its cells went back at once. |

Four of those pauses cost under 20 writes and four over 140. With no other work on the machine, 32 of 36 pauses cost under 45, and most of that was the first row.
So we think that the cause is headroom. In a hall's flood the loop is about 70% busy, and any burst that fills it delays every commit on that node, also in cells whose leader is well.
We tried only [elections that skip the gaps](cold-caches.md#what-we-got-wrong), which did nothing. Returning one cell at a time, and pacing
a woken node's old polls, would spread two of the bursts. Only a second loop would add headroom.

## With several loops
A paused leader still cost 3.1 to 3.7 ms of the other stations' writes at the median, and 15 at worst. We laid each drop of twelve pauses against the time of the new term,
on half a hall and a machine that was busy with other work. The simulator, with CPU that runs out, showed the first two parts.

| part | its size | what we did |
| --- | --- | --- |
| Writes that the old leader had appended and not sent | The time of a commit | [Shorter turns](one-rule-for-overload.md#gaps) took a quarter off it. |
| Writes that came up to 7 ms later, for a controller with one of those | As much again | Nothing. The hold lasts for the wire's margin after the old write expires, and P4 rests on that. |
| Writes that ran out of time before the first commit | Nothing if the term began by 28 ms, and 5 to 15 ms if it began after 32 | False alarms raised the suspicion to 30 ms for a minute. They now raise it to 25 at most. |

With a suspicion that stayed at 20 ms, terms began after 24 to 29 ms and the median was 4.9 ms, against 8.6 to 11.9 in three runs with the old rule. A second such run gave 9.0, so the machine's noise is
as large as the effect. We kept one step of patience for machines that stall. The simulator loses 2.2 ms at the median.

Only a lease that the followers acknowledge would shorten the hold. It would change the vote, so we left it.
A node that wakes now drops its stale polls where they are. Its stale writes are paced only by what each turn admits, which in the simulator costs the others nothing.

## A lease for the last writes
A run on a busy machine had cost 15 to 22 ms at the median, and we suspected a regression. There was none: on an idle machine, the same code cost 2.4 ms for a pause and 3.7 for a kill.
We laid each lost write's reason against the time since its fault, and against each loop's CPU time.

| part | its size | what we did |
| --- | --- | --- |
| Writes that the old leader had appended and not sent | 1.5 ms, which is most of a write's time | Nothing. Only the appender may send them, so this is the floor. |
| Writes that came up to 9 ms later, for a controller with one of those | As much again | A lease ends the hold 9 ms sooner. |
| Writes that a full loop refused, also in cells that the node only followed | None on an idle machine, and up to 55 ms on a busy one | Polls now give way well before writes. The first rule began to refuse both at the same moment. |

The 9 ms are the wire's margin, the time to send, the clocks' drift and the probe. We weighed these ways to shorten them.

| option | verdict |
| --- | --- |
| Drop the wire's margin once a ping has been answered | It would weaken P4. |
| Trim the time to send and the drift | By our arithmetic it gains only a sixth. |
| Have every prompt write expire at 70% of the deadline | A stall of 35 to 43 ms would then lose writes that now get through. |
| A lease that each committed record renews | A quiet cell would need records that say nothing. |
| **A lease in each packet's header, needed from both peers** | Chosen. A successor then knows its end without asking the third node, so the vote doesn't change. |

A write is leased only if its controller is prompt, has a short queue and has just had another write. A lone command keeps all its time.
The lease has two costs. A leader that stalls for 40 to 43 ms loses the writes that it had in hand. A write that is leased just as a follower fails has 25 to 35 ms in place of 45.

Each row is one run of 15 faults of each kind on an idle 32-core machine. It gives the median and the worst, in ms of the other stations' writes. No followed cell lost a write.

| | pause | kill | writes lost to holds |
| --- | --- | --- | --- |
| 15d28f7 | 2.4; 3.4 | 3.7; 5.6 | 177 |
| The same with three loops | 2.8; 3.8 | 2.9; 4.5 | 176 |
| The same with four | 2.2; 5.0 | 2.6; 6.0 | 165 |
| b4a2d3e, with the lease | 1.6; 2.7 | 1.3; 4.6 | 1 |
| The same with source addresses | 1.3; 3.7 | 1.4; 2.6 | 2 |
| 569d539, on another machine | 1.9; 2.9 | 2.0; 2.9 | not counted |

Our first version left a hold on loopback as long as before, because that hold ends by a second time that we hadn't moved. A run on loopback showed it.
The lead also came back a second late to a restarted node. That node had measured no load yet, so each survivor seemed to have half of the stations.
