# Writers aren't ranked

The way that this entry leaves open has since been closed by [`watchdog_ms`](watchdog-by-address.md).

## The problem
Three rounds of rules had tried to tell which of a drive's writers is in command, and [each hid some loss](watchdogs.md#who-may-be-in-command). Five ways were still open (bug 1311): a station that hangs behind a screen that wrote later, one that writes seldom beside one that writes steadily, more than eight writers, a new leader's first 3 s, and two stations that leave together. A model that staged the fault without a gate saw the drive stop in 0.9 s, so this is harm that the gate adds.

## The rule
The gate no longer guesses. The connection for writes ends when any station that has written and stayed for 250 ms leaves, or is silent for four roll calls while others use the connection. The plant can declare which stations count, in `commanded_by`.

That deleted the notions of a steady writer, of relieving and succeeding another, the cap of eight and the constant `STEADY`. `keep_alive_ms` now simply means that nobody is a writer, which deleted the line's own flag for stopping those reads.

## Options

| question | chosen | others |
| --- | --- | --- |
| Where `commanded_by` is judged | At the leader for each write, and in each node's word of its writers | With the nodes' word alone, a screen counts as a writer for up to a second after each write, so its node's loss would stop the drive. With the leader's alone, a new leader would enrol screens, since it gets only a folded address. |
| A writer that a revision leaves out | Its node goes on naming it, as one that may not command, and the leader forgets it | If its node just stopped naming it, it would lapse 4 s later. The very revision that was to end needless stops would cause one. |
| How silence is measured | In roll calls, from a request's arrival | A time would add up while the leader is paused. Counting from a request's dispatch would blame the station for the device's outage. |
| When a silence ends the connection | At the roll call after another station has used it | Ending it just before that station's request would spare a drive that is started beside an idle laptop. But on a device that must settle or be probed, that write would be lost every time. Ending it with no other user would stop a drive whose only station writes every 5 s. |
| A station that writes once and leaves | It counts only if no writer is left | Otherwise each script would stop every drive. |

All but the chosen ones were rejected by argument.

## What the old code hid
- A hang-up waited for an empty queue of writes. Once later writes stopped cancelling it, a busy writer would have put it off for ever. It now waits only for the writes that came before the loss.
- A last write that reaches the leader after the hang-up goes on the new connection, and made its station a mere visitor. The leader now remembers those that have left for four roll calls.
- A new leader took a long-standing commander for a visitor if it had only just seen it write. Whoever it meets in its first three roll calls now counts as having stayed.

## What remains, and the attempt on it
A watchdog that goes by the writer's address is fed by a second host that writes. Its polls can be moved: after a hang-up every writer's polls count as an onlooker's until it writes again, and with `commanded_by` they always do. Its writes can't.

| idea | why not |
| --- | --- |
| Send them from the node's own address | Writes on two connections have no order, and a takeover ends only the one from the source address. |
| Refuse them while no commander is present | The gate doesn't know the watchdog's time, so it would refuse for good, and an operator's Stop too. A station rule already does that for a plant that wants it. |

A second model judged that this is no assumption. A lost commander beside a screen that writes does look the same as a lost screen beside its commander. But one action would be safe in both: to go on from another source address after a hang-up. That needs a second address for each cell, and a takeover that ends both connections, so the bug stays open.

## What it costs
Closing any screen that has written stops a drive (bug 1780), and a device with `settle_ms` loses writes at more hang-ups (bug 1624). A station that writes now and then and never polls, beside screens on the same connection, costs the device one new connection 3 to 4 s after each series of writes. `status` names `commanded_by` for 30 s after each hang-up that leaves a writer behind, or that a write couldn't wait out.

That idle writer was measured with a write every 3.9 s, which is the worst pace. A quick device lost 0 of 113 writes, and one with a single slot 0 of 112. One that frees its only slot 100 ms after a close lost 8 of 111 writes and 30 of 2,074 polls.
We considered sparing a station that has paused before and come back. But one that jogs a drive and relies on the watchdog to stop it sends the same bytes, so the hang-up and its warning stay.
