# 249: After an outage, a station without ids stays one answer behind

## Found by
A model that had written none of the product, as it tried the clients and connectors on commit 373e9f8.

## How it showed
libmodbus, speaking RTU, gave up on a poll while a gateway restarted or the leader was stopped. The answer came before its next request, and it read
the previous poll's value from then on: 19 of 24 polls. A direct connection gave errors, and no wrong value.

## Cause
The gate kept a poll for up to `timeout_ms` while its line was down or being taken over. Without the gate, that poll would have been lost.

## Fix
The poll of a station that speaks RTU or repeats its id is dropped once it has waited 300 ms, beyond `gap_ms`, with nothing in flight. Waiting behind
other requests doesn't count, since a gateway would have queued it too.
Since [bug 304](304-standstill-drops-healthy-polls.md), it counts only while the controller is down or being taken over.
[One rule](../late-answers.md) has since replaced this.

## Test
The case `held_poll_is_answered_late` failed without the fix, and passes with it.
The simulator's `late_answers.rs` has the rule. The finder's script passes with both of its faults.

## Cost
Such a station loses the polls that an outage used to delay, even if its timeout is long. Nothing on the wire shows a station's timeout, so one that
leaves less than 300 ms beyond the device's own time is not protected.
[Bug 309](309-held-up-poll-is-answered-late.md) has the waits that this fix missed.

## Attempts
I first tried to judge an answer by its age at the station's node, against the ages that this connection usually sees. Every variant shut out some
sound device for good: a slow register that is seldom read, or a slow device whose station connects for each poll. Only the leader can tell a slow
device from a line that stands still.
