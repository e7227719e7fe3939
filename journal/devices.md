# The line to a controller

## The problem

Controllers in the field answer late, twice, in pieces, under the wrong id or not at all. Whatever
they do, a station must not get another's answer, the chain must not say something false, and the
line must heal. No physical device was available: each reported quirk became a scripted device in
`crates/device/tests/line`, with a random one that mixes eleven kinds of misbehaviour.

## Decisions

**Ids step by 0x9e37, not by 1.** One reported gateway answers id 1 with id 2. With consecutive ids
and two requests in flight, that hands one station the other's answer. With a large step it matches
nothing, and the diagnosis names `match_replies`.

**An acknowledged write under a reset from the device is in doubt.** The first rule was that a TCP
acknowledgement means forwarded. But a device that turns a connection away, or evicts it, has its
kernel acknowledge bytes that it then throws away unread, and the reset is the only sign.

**A write that never left is dropped, not in doubt.** `SIOCOUTQNSD` tells. Between that call and the
close the bytes could still leave, so the node first sets an expired mark. Without the fence it makes
no such claim.

**The connection outlives the deadline.** Resetting at the deadline would lose the answer of every
controller that delays its acknowledgement. The line waits 500 ms, TCP's own bound, for a device that
has always been prompt, and the whole timeout for any other.

That made a cut between the leader and a controller cost half a second. But a live device
acknowledges a retransmission at once, and a fenced socket retransmits twice in 50 ms. So the line
now reports the controller unreachable then, without resetting, and the lead moves. Over five cuts
of 1 s, the worst loss for stations on other nodes fell from 539 ms of writes to 54 ms. Commit
`316615d` made the change, so its parent is the slower version.

**The probe gives up.** After an unanswered write, a new connection carries no write until a read is
answered. A device may ignore that read, or hang up on it, so the hold ends one timeout after the
first attempt, however many connections that takes.

**Without ids, the probe also resynchronises.** A serial gateway can deliver a late answer on the
next connection. So after a timeout the first request is a read of a different size. Once its answer
is recognised, the late one can't come any more.

**A unit rests only while another answers.** Backing off from any silent unit would lengthen every
outage of an ordinary, single-unit controller.

## A reset that is lost

A reset sent into a cut cable never arrives, and the device keeps the dead connection. The first
failover runs used cuts of 300 ms, which healed before the reset, and so hid this. With a longer cut,
a device that takes one connection refused every client for ever.

A new handshake from the same port cures it: the device answers with a stray acknowledgement, and
our kernel resets that. Two ways to use this were built. The figures are for a device that takes two
connections and refuses a third, over four partitions of the leader, 1 s each, mixed with four cuts
of its controller cable:

| | writes lost by stations on other nodes: median | longest gap |
| --- | --- | --- |
| Reuse the port on the next connection (commit `4f0ebb3`) | 147 | 1,364 ms |
| Knock from that port, whether a connection is wanted or not | 3 | 51 ms |

The first failed because a node that has lost the lead makes no next connection. Its dead one kept a
slot, and the next fault took the other. The knock never completes its handshake, so it can't take a
slot or evict the new leader. It is sent only if the reset was likely lost, since a stack that is
short of connections might evict one on a SYN alone.

## Failover with few connections

`qgate plant faults --cells 6 --writes 2400 --polls 4800 --aims leader --fault-ms 300`, with the
fence on and the nodes' data in memory, on a busy shared machine. Each figure is the worst of three
faults, in milliseconds' worth of the writes of stations on the other nodes. All verdicts were clean.

| the device takes | kill | pause | restart | cut from controllers |
| --- | --- | --- | --- | --- |
| any number | 5 | 10 | 0 | 58 |
| 2, and refuses | 4 | 2 | 0 | 46 |
| 2, and evicts | 10 | 11 | 2 | 58 |
| 1, and evicts | 5 | 6 | 0 | 68 |
| 1, and refuses | 6 | 269 | 0 | 449 |

Nothing can take a connection from a paused leader if the device won't. With cuts of 1 s from the
controllers, a device that takes two and refuses once lost 373 ms. The likely cause is that both
followers try the one free slot, and the lead goes to the one that didn't get it.

## What the tests found

- A write that expired between the queue and the socket used up its turn, and nothing woke the line
  for the requests behind it. The test of `settle_ms` hung on it.
- After resetting its own connection under a write, the line first held new writes until that
  write's deadline, as a new leader does. The random device, with long deadlines, stalled on that.
  The hold is needless here: the old socket is gone, and the probe follows the old packets down the
  same path. It is now 5 ms.
- With two requests timing out together, the vaguer diagnosis replaced the one about wrong ids.
- The same happened to the diagnosis of an ignored probe, when the device hung up on it. Failures to
  connect are now kept apart from trouble on a connection.

With the first three fixed, 256 seeds of 200 requests each passed.

Later decisions replace some of these: see [the line without I/O](line-without-io.md),
[a missing acknowledgement](missing-acknowledgement.md), [the probe](probe-never-lapses.md),
[odd replies](odd-replies.md), [replies without ids](replies-without-ids.md) and [slow controllers](slow-controllers.md).
