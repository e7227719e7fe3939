# The probe never lapses

## Problem
After an unanswered write, a new connection carried no write until the device had answered a read, or
until one timeout had passed. A device that stalled for longer got newer writes and then ran the old
one: 47 writes ran out of order in 16 faults.

## Options
- **Give up only on a device that has never answered the probe.** A successor doesn't know that. The
  nodes could tell each other, but a device that is only written to has never been probed, and a
  restart of the cell forgets everything. Probing every device at start would change its traffic.
- **Give up after a minute.** That moves the fault, and is one more timer that guesses.
- **Never give up**, and make it hard for a live device not to answer.

We took the last. Any station's poll counts, most exceptions count, and the probe moves through the
units that might answer, so a dead unit behind a gateway can't hold up the others. What remains is a
device that ignores every read. Its writes stop after an unanswered one, and `status` names
`answers_reads = false`. The released program sent them after a second, so this is a change for it.

The same rule replaced a second mechanism, the timed probation of a new connection to a device that
is short of connections.

## How many reads
A controller that serves one request on each connection in each scan answers a read after taking just one
request from the old connection. So the line wants one read after another for each request that any node's
connection can hold. That is `max_in_flight`, and two that have timed out, since the third timeout replaces the
connection. Every leader knows the figure from the plant file, so no news has to pass between nodes.

Exceptions 6, 10 and 11 don't count, because they needn't come from the task that runs writes. An unanswered
write on the present connection still takes one read, since nothing passes it there.

The bound doesn't cover a run of broadcasts, which nothing answers, or a `max_in_flight` that was lowered
while this node was down.

## Evidence
On real nodes, a device stalled for 5 s across a SIGTERM of the leader, with a write every 100 ms.
It got none of those 37 writes, ran the old one when it woke, and then took the next.

The test that a device which ignores the probe gets writes after one timeout asserted the fault. Two
tests replace it: seven timeouts let no write through, and a poll or the setting does.
