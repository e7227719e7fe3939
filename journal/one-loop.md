# One loop, paced by what it measures

This replaces [two loops on a tick](event-loops.md).

## Problem
On an ordinary day a hall cost 2.9 cores, against HAProxy's 1.0. The plant's flood on one machine lost 12 to 43% of its writes.
`loops` and two gaps had to be tuned for each machine, and all three nodes had to agree on `loops`.

## The roofline
These are virtual machines (AMD EPYC, Linux 7.3). A small `send` on loopback costs 10 µs, with the receiver's side, and a `recv`
costs 1.7 µs. In a bare C gate that only hashes, copies, flushes and forwards, `send` was 65% of all CPU time, `recv` 12% and `epoll` 4%.

| for one request | unavoidable | 36dc325, normal hall | now, normal hall |
| --- | --- | --- | --- |
| Sends, to station and controller | 2 | 2.1 | not counted |
| Reads | 2, and a share of the peers' | 3.0 | not counted |
| Packets to peers | none for a poll on its leader, otherwise a share of a batch | 0.68 | at most 0.9 |
| Turns of a loop | a share of a batch | 1.2 calls of `epoll_wait` | 0.45 |
| Flushes, for a write | a share of two | 1.25 | at most 0.85 |
| CPU time, all three nodes | 25 µs in a flood; HAProxy takes 42 there and 72 here | 205 µs | 116 µs |

So a flood is bound by TCP, and an ordinary day by how often a node wakes. With no gaps at all a normal hall took 3.15 cores.
With fixed gaps of 1, 1 and 2 ms for turns, packets and flushes it took 1.04, as HAProxy does, and its median rose from 0.9 to 4.4 ms.

## Designs
Unless a range is given, each figure is one run of 4 s on 32 idle cores, with the fence on, Zipf 0.3, controllers that take 50-150 µs and flushes
of about 0.15 ms. Commits 929c6cf and f600120 have the switches. Some variants lay between the two and were not kept.

| a hall's flood | cores | p99.9, ms | verdict |
| --- | --- | --- | --- |
| Two loops that share nothing (36dc325) | 4.6-5.1 | 10, 24, infinite | Each loop has its own packets and flushes at any load, and the protocol fixes their number. |
| One loop and no other thread | 3.1-3.3 | infinite | One core isn't enough: a fifth of the polls were lost. |
| One loop that hands each send to a thread | 5.4-6.2 | 24 | Waking the thread cost more than the send. |
| The same, once a turn | 4.1-4.2 | 23, or infinite | The busiest controller, at 1,600 requests a second, waited two turns for each. |
| The same, and busy controllers are also served between turns | 3.9-4.3 | 19, infinite in 2 of 5 | Kept. |

We didn't build threads that share the engine under a lock. Every line and station would have needed an owner, and the engine's state would move between cores.

**io_uring and datagrams** were measured alone, by `bench/transports.c` in commit 172db78, three runs in turn on 8 cores. Neither was built into the node.

| µs for each | send | read |
| --- | --- | --- |
| 24 sockets, plain calls | 10.3-10.8 | 1.7-1.8 |
| The same in one io_uring batch | 8.5-10.0 | 1.4-1.8 |
| 900 bytes to each of two peers, over TCP | 26-33 | 3.9-4.5 |
| The same over UDP | 27-34 | 3.7-3.8 |

io_uring would save about a seventh of the sends' cost, or under a tenth of the node's, for unsafe code and a facility that hardened hosts turn off.
It would still need the threads. Datagrams save nothing, because the cost of a lone packet is waking its receiver, and they would need their own encryption and an open UDP port.

## The batching rule
The node times a wake-up, a packet and a flush, and spaces each at a multiple of its cost (`crates/node/src/pace.rs`).

| 380 cells on 27 nodes, normal load; HAProxy takes 6.8 cores | cores |
| --- | --- |
| 36dc325 | 18.8 |
| Each of the three follows its own cost | 13.3 |
| A turn also lasts a third of the flush gap (kept) | 11.2 |
| Half of it, with longer gaps, up to 1.5 ms | 9.8, and the normal hall's median doubles |

A crowded machine hardly showed in the cost of waking, as we had expected it to, but did in the flush. Hence the third row.

## Overload
A hall's three nodes on one core, with four polls for each write. The figures are writes forwarded a second.

| offered | 8,000 | 40,000 | 80,000 |
| --- | --- | --- | --- |
| Read everything, and refuse what is old | 7,100 | 4,100 | 1,200 |
| Set late connections aside, empty each later in one go, and refuse polls meanwhile | 6,400 | 9,300 | 6,600 |
| As kept, with 64 requests a turn (three runs) | 5,700-6,300 | not run; 8,300-10,000 at 16,000 | 3,300-5,400 |

Refusing isn't free. Each read acknowledges, and so pulls in more, and reading 504 sockets every 10 ms took 44% of the core.
Cutting the reads short whenever controllers were behind seemed right, and lost a quarter of a load that the node could carry.

Emptying a connection acknowledges, which frees what its station had held back. Those writes looked fresh, and 32 to 41 in a run of 3 s reached
their controller over 50 ms after they were sent. The first read afterwards is now refused too. On four machines that left 0 to 3, and the
writes forwarded at 80,000 went from 2,500-7,000 to 1,900-9,600.

## Against HAProxy
Commit 7ebf014 and HAProxy in turn, three runs of 4 s each. The host was crowded during the third.

| load | cores | HAProxy's | writes lost | p99.9, ms |
| --- | --- | --- | --- | --- |
| A hall's flood | 4.0-4.2 | 3.2-3.3 | 0 | 21-27; 8-23 for 36dc325, on 4.6-4.8 cores |
| A normal hall | 1.5 | 0.9-1.0 | 0 | 4.9-10.5 |
| The plant, normal | 11.6-12.2 | 6.7-7.0 | 0.1-0.4% | infinite |
| The plant's flood | 16.6-16.8 | 7.6-8.0 | 0.2-5.7% | infinite |

On 12 two-core machines, with 22 cells in a full flood and three connections of four requests to each controller, it lost 3 to 5 writes in 10,000 and
under 2 polls in 10,000, with no election. Its p99.9 was 47-50 ms to HAProxy's 26-28, and its machines were 1.4 times as busy. With one connection the busiest
controller is full, since a round trip takes 3.8 ms there, and it lost 2,200 writes.

## What the fault runs then showed
Healthy runs had hidden three faults. All were changed together, so their gains can't be told apart. Each figure is three runs.

- The loop sent to busy controllers itself, to save them a hop. A failover makes every controller busy, so the loop did all the sending just when it had least time.
- A write waited 18 ms for its own station's polls of other registers. It now waits a tenth of its time.
- A station with 256 polls queued at a full controller wasn't read, so its writes aged. That lost 475 of 1,106 writes in a small run, and is the likely cause of the 2,200 above.
  The limit is now 768, so that the port's limit refuses polls first. Neither run was repeated.

| a hall's flood | 36dc325 | before | after (6073cda) |
| --- | --- | --- | --- |
| A paused leader: writes that other nodes' stations lose, median | 14-17 | 276-352 | 42-51, and 14-54 ms of them at worst |
| A killed leader | 8-11 | 90-216 | 17-46, and 7-8 ms at worst |
| Cores, healthy | 4.6-4.8 | 4.0-4.2 | 4.6 |
| p99.9 in runs of 4 s, ms | 8-23 | 21-27 | 18-19 |
| Forwarded of 100,000 writes a second | not run | 83,000, once | 95,700-99,700 |

So the gain in a flood's CPU was given back, since a second sending thread now stays in use. We took the polls for the cause of the tail, and
were mostly wrong. In runs of 12 s, with two constants slightly changed, the slowest write took 20-30 ms in the first second and usually 6-12 ms in the others.
Their p99.9 was 12-16 ms, against 6.5-19 for 36dc325. [The cause](cold-caches.md#the-first-second-of-a-flood) was found later.

## What we got wrong
- The cost of waking is timed after a rest, and its first guess was zero. So the first version never rested, and two rounds of measurements were of no tick at all.
- The threads followed the load's recent peak. Their own cost then kept them in use on an ordinary day.
- Averaging the load over 20 ms let a flood build a backlog before its first thread came.
- Losses on separate machines looked like a regression, until they were split by cell. One throttled machine had them all, and HAProxy's p99.9 was 100 ms there.

## Released peers
A node of protocol 1 has a link for each of its loops. A new node learns their number from the greeting, opens as many, and points each cell at the one on which that peer expects it.
