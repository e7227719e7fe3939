# A simulator that records, and checkers that read

## Problem
The engine was written in one piece, and most of it only runs when something has gone wrong. Real
processes give a few faults a second and no replay.

## Choices
- **Checkers read a history, and never an engine.** The world notes what stations sent, what
  controllers got and what disks flushed. So a checker is shown to fail by altering a clean history,
  with no switch in the product.
- **The loop is cut into steps**, so that a pause or crash falls between any two. Two aimed moments,
  just before and after a write is sent, are as common as the random ones. In a prototype, none of 936
  blind pauses had hit that gap.
- **Each seed draws two to six families of faults**, not all twelve.
- **The store's real encoding and replay** run on a byte vector, with a torn batch as any subset of
  its sectors and with the file reused. No seed found a fault in it.
- Writing the loop showed a trap before there was an engine to run: the clock must be read after the
  socket. Otherwise a pause makes the leader's stamp look old, and a relayed write's deadline late.

## What it found
The first engine passed 53 of 54 scripted tests and failed 15% of seeds, nearly all for the first
cause below. No seed broke P1, P2 or P4. Each fault has a scripted test, apart from the memory, which
only the rare floods reach.

| how often | fault | fix |
| --- | --- | --- |
| 3,047 in 20,000 | A node without a leader called itself drained while it held requests and refused writes. | Drained means that nothing is pending. |
| 1 in 20,000 | A follower that tried a one-connection device for its leader kept the connection for a minute. | It hangs up on success. |
| 6 in 100,000 | The same, for good, if its connection was still open from leading and so never reported success. The first fix was too narrow. | A try lasts 500 ms, then rests 1 s. |
| 1 in 10,000 | Two nodes recovered beside a replaced machine that had woken. Its successor held old lives of both, believed neither, and was stranded. | An active peer is believed. |
| by reasoning from that trace, then scripted | **A fork (P3).** One rebooted node took on the woken machine's life, and the two made a second quorum. The seeds had missed it, because they sent each packet to the old or new machine at random, which kept resetting the sessions. | Recovery checks an active peer's life with the third node. The old machine can now be pinned to one peer. |
| 1 in 10,000 | Three nodes leaving at once each waited for an heir. | A leaving peer is no heir. |
| 1 in 100,000 | A stray packet from an earlier incarnation made the sender count from 0 under the same nonce. A later packet passed for the next one, and three writes were never logged. | Serials must be consecutive too. |
| 1 in 400,000 | A cut-off leader answered a resend from its log and let the next poll pass. The new leader then forwarded the resend. | A poll waits until its connection's write commits. |
| 1 in 300,000 | A recovering node offered a poll again to a replaced leader of an earlier term, after the true leader had forwarded the write that followed it. | Such a poll gets silence. |
| 1 in 600,000 | A new leader, cut off before its first commit, served a poll after the old one had won again and forwarded the write that followed it. | A poll next to a write waits for the term's first commit. |
| 1 in 200,000 | A restarted node recalled recent writes by their wall-clock age. It skipped one from a node whose clock was a day behind, missed the overlap, and confirmed a resend that should have been carried out. | Once one write is recalled, so are all after it. |
| 1 flood in 25 | Queues kept the memory of their fullest moment: up to 3.2 MB a cell. | They shrink once a second. |
| a 1.15 s gap on real processes, then scripted | A node that had failed to reach a controller didn't try again for a minute. Once all three had been cut off in turn, the lead stayed put. | Any follower tries. |

## Where the simulator was wrong
- It asked for an `in_doubt` to be amended by a node that had relayed the answer and since shut down,
  with the leader's power cut after that (25 in 20,000). Nobody could know. It now asks only running nodes.
- It counted two paused nodes as no quorum. In one seed they paused in turn, and committed through
  their sockets' buffers. Pauses no longer count for P5; P1 still checks each such write.
- It gave half of a seat's packets to a replaced machine that was paused, so the new one couldn't recover.
- It measured memory after a flood before the sealer had run.

## Planted bugs
The first try caught 15 of 17. Committing an earlier term's record by counting copies, and recovering
in one round, each need four or five faults within a few milliseconds, and 2,000 seeds found neither.
Aiming a third of the faults at elections in progress didn't help. Scripts do catch them; the second
was taken from the model's counterexample. Seeds are weak on lost disks in general: the other three bugs
in recovery fail under 10 seeds of 2,000, against over 1,000 for an early acknowledgement.

## Figures
Writes lost by stations on the other two nodes, in a simulated hall's flood (42 cells, 16,600 writes a
second, flushes of 0.5-1 ms, service in 125-250 µs, no skew), with one node faulty for 300 ms. One run each,
against a limit of 36. No cell in which that node was a follower lost any.

| paused | killed | power cut | cut off | disk stalled | shut down (3 cells) |
| --- | --- | --- | --- | --- | --- |
| 5 | 5 | 4 | 4 | 0 | 0 |

`qgate-sim run --from 100000 --seeds 1000000` at 641aed8, in ten parts on 16 shared cores: no failure in
698 s. That was 199 simulated hours, 174 million requests, 70 million forwarded writes and 5 million restarts.
It was the seventh start; the rare faults above come from the earlier ones, each stopped to fix what it had
found or to widen the faults. After three more changes to the engine, 200,000 further seeds passed at eae674c.
With altered packets, 50,000 seeds at 742ada1 and 3,000 at eae674c caused no panic.

On the engine of 6ed61fb, seeds 2,000,000 to 2,999,999 had no failure.

## Two seeds that failed on a7cb4e8
A sweep of the 100,000 seeds from 500,000 failed two. Both were faults of the engine, and no checker was relaxed. Each has scripted tests that fail without its fix.

**Seed 534837 had a write out of order**, in a cell without a source address. The leader's path to the controllers stalled, and it was stopped by plan 9 ms after sending a write.
We guessed that it left before that write's deadline, and so never told its peers. The trace showed otherwise. It waited for the write's timeout and did tell them, but its cable
was out by then, and a peer that is silent keeps no node from leaving. Its next process found the write noted as being sent and called it in doubt at once, which ended the peers' hold.
So the fault was that a process knew of a stall and its successor didn't.

| option | verdict |
| --- | --- |
| Leave once the peers have been told | No. A message has no acknowledgement, and these peers were out of reach |
| Leave once the node's own hold has ended | Chosen. It delays a stop by `transit_max_ms` at most, and only in a stall |
| Note the stall in the boot memo, so that the next process waits `transit_max_ms` | Also chosen, since a kill in place of the stop had the same effect. The memo already had a note for a write in doubt |
| Have every restarted process wait that long for a write that it was sending | No. A quick restart would then shut a controller for a second with no stall at all |

A probe can still be answered in the moment between a cable's return and its node's first packet. That is the manual's sixth assumption.

**Seed 511246 answered two retries from one write.** [resends.md](resends.md#giving-the-answer-once) has the fix.

## Three seeds that failed on 895b816
Seeds 7266, 8457 and 21304 counted fewer doubts than the chain held. They pass today, but seeds take other courses on other commits, so we built that one and traced them.
We guessed that 62c5562, which counts the doubts of every term that a process led, had fixed all three. Applied alone, it fixes only 8457.

In the other two, a leader logged a doubt and was cut off before it saw the commit. It later copied history that skipped the record, so no node counted it.
`CountedOnce` has excused this since d1b3610, and we left it so. The chain and `qgate log` have the doubt, and only a counter falls short, as it does when a node restarts.
Counting at the append, or on the successor, would count some doubts twice. An exact count would have to read the copied history, on every catch-up.

## What the next sweeps found
**Seed 5025726 had a poll pass its own connection's write**, which was then confirmed. The write lay in the leader's stalled cable, and the station's node, left without a quorum, served the poll itself
once `transit_max_ms` had passed. That cell had a source address, and so assumes no such limit. Only a leader has the handshake, so such a poll now waits for a leader or times out. Other polls go on.

**Seed 4491433 ran for over six minutes.** It has a hundred times the load and stations that resend on new connections. A profile showed each turn searching the log again for each frame that waited to be told from a resend,
which a real node would also do in a flood. Having a waiting frame remember what it waits for wasn't enough. The first write of each connection still decoded the log back to each peer's mark, and that was over 80% of the time.
The list of those writes is now kept between searches (cba07a1), and the seed passes in 9 s. Nothing is kept until a connection asks. With that change alone, 6,000 seeds gave exactly the same totals as before.

On 8d50ec3, the 500,000 seeds from 6,000,000 had no wrong answer. **Seeds 6035682 and 6316979 failed `Progress`.** Both are floods in which a node was unplugged.
The modelled TCP handed over a backlog at one request for each link latency, so the stations' traffic went on for 3 and 7 s after the last fault. Real TCP starts again with one segment and doubles its flight
each round trip. The model now does so (474699a), with one request to a segment, which is still slower than the real thing. Both seeds pass, and no checker changed.

**In 6035682, drops were called `held` while other writes went out.** We guessed at a hold that outlived its failover, but it began in the first term, before the leader had ever changed. Behind a backlog, each write leaves at its last moment,
and so is unacknowledged at its deadline. That makes a hold until the answer comes a few milliseconds later, and any recent hold took the blame. `qgate status` would have sent the operator to the nodes' links for a busy controller.

| a hold is to blame | verdict |
| --- | --- |
| Always | 760 drops were `held` in 300 ms of backlog with no fault |
| Unless its write is still in flight | No. A fenced connection stays open through a stall, which would then look like a busy controller |
| Unless its write is in flight and expired less than a cutoff ago | Chosen. None is `held` in that run. The first 45 ms of a stall can now be put down to the controller |

On f8e27ee, the 200,000 seeds from 8,000,000 and the 30,000 from 7,000,000 had no failure.

## Two seeds that failed on 15d28f7
**Seed 31033267 served writes again only after 3.9 s.** We guessed at admission or a hold, but the leader was opening a new connection for each request. A controller had reset three young
connections at once, and the line counted each as a separate sign that the device serves one request on a connection. Each sign doubles the pause before the next trial, so that took 4 s and not 1.
`qgate status` would also have advised `reuse_connections = false`. Now only a failed trial adds to the first doubt. Ignoring connections that had had two answers would not do, since a device that closes
20 ms after its first answer can serve a second meanwhile.

**Seed 31051996 ended with copies that differed, and the simulator was at fault.** One node was in the middle of a slow turn, with a truncation and two records in a batch that it hadn't yet closed. The run took an idle disk
for a node at rest. It now waits until every journal is empty too. In return `OneChain` is stricter: the three copies must be equal, where a prefix used to pass.

## The node's order in a turn
The simulator's turn took inputs as they had come, served controllers before it flushed or sent packets, and gave stations their replies at once. The node takes inputs by source, flushes first, sends
packets before it serves controllers, and replies last. So a crash could fall in gaps that no seed had, such as between a packet to the peers and a station's reply.

| option | verdict |
| --- | --- |
| Run `EventLoop::turn` itself | Not done. It would need traits over the sockets, and a way to stop between any two calls. |
| List the node's stages in one table, and step through that | Chosen. The lines' budget and order, and the leaving node that reads no requests, came with it. |

The new order broke no promise in 300,000 seeds, but it shifted the dice of one scripted test onto a fault that both orders had. **In 4 of 200 cuts from the controllers, a floating address never moved.**
The holder found one controller gone and handed over. Once that controller's address had moved, the holder no longer counted the failure, and so withdrew its word about the other address, which a hold had kept back
for a few milliseconds. Each address now asks whether it was held at the time of any failure. All 200 then move within 44 ms.

**Seed 40124783 left a write in doubt that a boot memo called dropped, and the checker was at fault.** The appender had never seen its record commit, and came back just as an operator accepted a loss.
For all that it knew, a lost record had had the write forwarded, so it rightly kept quiet. `KnownOutcomes` excused only writes that were still open at the loss. It now also excuses a node that had not seen the record commit by then.

## A hold that ends 10 ms early
No seed caught this planted bug, and for a while it was planted as 30 ms. A hold lasts until 50 ms after a write's arrival, and the write can leave only until 43, so the bug shows for 3 ms.
A paused leader doesn't get there, since a fence that is set early closes at about 41. It takes a deposed leader that is still running and has a queue.

| fault | catches 10 ms |
| --- | --- |
| The earlier families | In none of 2,000 seeds |
| A family that stalls a controller until just before the cutoff, and cuts its leader from the peers | In 19 of 20,000 seeds |
| A script that gives such a leader 150 writes | Yes, and 8 ms too |

## The bounds on a fault's cost can fail
| change to the engine | what `costs.rs` then says |
| --- | --- |
| The suspicion is doubled | A pause costs 3.3 ms at the median, against a bound of 3. |
| A commit needs the leader's own disk | A stalled disk loses writes. |
| A commit needs all three disks | All four faults lose writes in cells that the node only followed. |
| A stop doesn't drain | A request gets no reply. |

Over 60 faults each, a pause cost 1.6 ms at the median and 4.9 at worst, and a kill 2.2 and 6.5. The last node of a flood answers its polls while it has no quorum. With all three nodes' stations on it,
it gave up 275 polls in the 60 ms after the quorum had returned, which no test bounds.

## Sweeps of the rare kinds of seed
One seed in 2,000 is a flood and one in 30 is long, and most failures came from those. So we forced each kind in a private build. Four of the first 600 floods failed, where 600,000 ordinary seeds had passed.

| how often | fault | fix |
| --- | --- | --- |
| 3 in 600 floods, and 1 long seed | A turn read one connection that had been set aside, and the overload lasted until none was left. A flood of short connections left thousands. | A turn goes on until it meets one whose station is still sending. In a script, refusals had outlasted the flood by 2.7 s, and now end within 0.4 s. |
| 1 in 600 floods | A simulated station ran out of source ports. | It stops first. A port also takes only 1,024 connections, as on a node. That limit alone didn't cure the first fault. |
| 4 in 30,000 long seeds | A dropped command let other bytes with its transaction id pass for a resend's next try. | The bytes must match too. |
| 1 in 800 floods | Each change of leader had every node send its whole list of unreported writes again. On a slow node 190 KB took 75 ms, so it seemed silent, and the leader changed again. | The list goes again only if it has gained something, or in a new session. |
| 2 in 2,500 floods | A leader with over 32,768 uncommitted outcomes forgot the oldest, and logged a write that it had forwarded as in doubt. | The limit counts only writes beyond the log's end. |
| 1 in 2,500 floods | A cut-off leader left 4,864 writes in doubt, and the chain's summary lets only the newest 4,096 be amended. | None, since stored summaries rest on that. The manual now gives the limit, and `KnownOutcomes` allows for it. |

We didn't let a turn empty every connection that had waited long, since that would add reads in a lasting overload. So connections whose stations go on sending still return one in each turn.
The seed with the lists now passes with little to spare. Its nodes are twenty times too slow, and still have turns of 400 ms for two seconds after the flood. We didn't trace what those send.
