# Replies without ids

The counting of silences was replaced in 0.7.0 by [a line that never guesses](a-line-never-guesses.md).

## Problem
On a serial line, or with a device whose ids mean nothing, a reply is known only by its function, its size
and a write's address. An exception has only the function. A gateway may deliver a late reply on any later
connection, even another node's. If one such reply is taken for the next request's, every later answer is
one behind for as long as the line is busy.

## The rule
A line that may be out of step serves nobody until it is shown to be in step. `device/src/device/debts.rs` keeps, for each unit and in order,
the requests whose replies may still come. A unit answers in order, but may take any time, or not hear a request at all.

1. A reply goes to a request only if no owed reply could look like it. That answer also clears the unit's debts.
2. Any other reply goes to nobody. It is struck off as the oldest that it could be, with all before that, so the list never lacks
   a reply that is still to come. The line waits for a silent `timeout_ms`, since the request's own reply may be on its way.
3. A probe follows, as unlike the list as can be. If every size is in the list, each answer shortens it until one is missing.
   This is the alternating bit protocol, with a reply's size for the bit. An exception has no size, so it calls for another function.
   A unit that has answered no probe gets its own poll in another size.

Two things rest on less than proof.

- **A takeover.** A new leader waits out its predecessor's lease, and takes each unit to owe replies of any shape. It waits for a silence that also outlasts `transit_max_ms`, distrusts the first answer after that,
  and starts again if a late reply turns up. A unit that it hasn't asked in its first three timeouts has only a pause after each of its first two replies for a silence, and its writes are spared the probes too. Otherwise the
  first write to each unit would go unanswered after every failover, however much later it came.
- **A unit that can prove nothing.** If all its replies look alike, a lost request and an endless run of stalls give the same bytes at the same times.
  Three silences in a row end the debt. While a probe might still help, it takes six, and one more for each request that is owed.
  After a takeover, no probe helps a unit that has twice lost one and has only confirmed writes, each in time. [Bug 397](bugs/397-slow-unit-taken-for-deaf.md) says why that doesn't extend to polls.
  Those have another sign. A unit that is one behind answers when its stall ends, and one that is in step answers when it is asked. So once a unit has lost a probe in two rounds, three replies in a row
  that each come within a sixteenth of `timeout_ms` end its debt. The second silence is a quarter longer, so that no steady pace fits all three.

## Options
- **One silence as proof.** That was the first rule. A second stall looks just like it.
- **A handshake in place of the silence at a takeover.** It would make a failover cost milliseconds. But a
  predecessor that is in the middle of the same handshake is owed just those replies.
- **Only count the replies that are owed.** A request that a busy unit never heard leaves the count too high for good.
- **Have a leader that hands over say that nothing is owed.** This would spare planned moves the silence. It needs a message, and hasn't been built.

## Evidence
The line's model has a gateway with two units that stall, refuse, drop replies and change leaders at random.
With stalls in a row, on every sixth request, the rule of one silence failed it within 128 seeds. This one fails 1 of 20,000, which
[bug 19](bugs/019-late-reply-shifts-answers.md) names. The failures of its drafts were all takeovers amid runs of stalls, or debts that silence had ended too soon.

[devices.md](../docs/internals/devices.md#replies-without-ids) lists what remains.
