# Replies without ids

## Problem
On a serial line, or with a device whose ids mean nothing, a reply is known only by its function, its size
and a write's address. An exception has only the function. A gateway may deliver a late reply on any later
connection, even another node's. If one such reply is taken for the next request's, every later answer is
one behind for as long as the line is busy.

## The rule
`device/src/device/debts.rs` keeps, for each unit, the requests whose replies may still come.

1. A reply goes to a request only if no owed reply could look like it. A unit answers in order, so that
   answer also clears its debts.
2. A reply that could be either goes to nobody. The line then sends nothing until the unit has been silent
   for `timeout_ms`, which clears them too. If the reply was an old one, the request's own comes meanwhile.
3. A new leader takes each unit to owe replies of any shape. After that silence, the request whose reply
   it withheld stays owed, so that a stall of that request is noticed.

Debts never lapse. The one guess is about a unit that a new leader hasn't asked in its first three timeouts,
which is taken to owe nothing. Otherwise the first write to each unit would go unanswered after every
failover, however much later it came.

The probe is only a short cut. One follows a unit's first lost request, in a size that differs, and usually
clears the debt in one round trip. If the device ignores it, or answers no reads, a station's request does the
same job and loses its answer. So no device is shut out for want of a probe.

## Options
- **Only probes until the unit has answered and then been silent.** This costs a timeout after every lost
  request, even when the probe's answer is unmistakable, and needs exceptions for dead units and for devices without reads.
- **A handshake of two or three sizes in place of the silence.** It would make a failover cost milliseconds. But a
  predecessor that is in the middle of the same handshake is owed just those replies.
- **Count the replies that are owed.** A request that a busy unit never heard leaves the count too high, and a
  doubled reply makes it too low.
- **Have a leader that hands over say that nothing is owed.** This would spare planned moves the silence. It needs a message, and hasn't been built.

## Evidence
The line's model has a gateway with two units that stall, refuse, drop replies and change leaders at random.
The earlier rule failed it within 128 seeds, and this one passed 20,000.

## What remains
The model leaves out two stalls in a row, because nothing tells them from one stall and a request that went unheard.
[devices.md](../docs/devices.md#replies-without-ids) lists that and the other cases.
