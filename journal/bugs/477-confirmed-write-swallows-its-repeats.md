# 477: a confirmed slow write can have its repeats dropped for a minute

## Found by
A model that was asked to break the last fixes, on real nodes.

## How it showed
A station with an id for each message had a write of 0.1 s confirmed, though the leader was paused for 45 ms under it. Each direct repeat of that command then got silence and was logged as `duplicate`, for 60 s. After the first, a poll in between no longer helped.
With the fix of [bug 466](466-resend-waits-out-hold.md), a planned stop did the same.

## Cause
This is from reading. A node lists a write that its lost leader has left unanswered for a deadline, and looks out for a retry in the connection's next frame. It goes on doing so when the answer comes after all.

## Fix
The fix of bug 466 is undone, so a planned stop without a source address no longer causes it. It stayed open for a leader that is lost and comes back.

[The judge of repeats](../repeats-from-the-chain.md) replaced the lists. A confirmation that is under 300 ms late earns a receipt, which ends the case that was found.
It stays open for a later one. A station that has read that and one that has timed out and will retry send the same acknowledgement, and a receipt would run that retry twice.

The first fix of bug 1302 made it worse. The kernel dates only its newest acknowledgement, so a node that paused after a prompt answer at a `run_once` address gave no receipt.
The kernel also adds up for how long any bytes were unacknowledged, and that sum now bounds the time.

## Test
`a_pause_after_a_prompt_answer_costs_a_write_that_runs_once_no_receipt`. The case `planned_stop_swallows_repeats` fails without the undoing and passes with it. `paused_leader_swallows_repeats` pauses for 900 ms, and is expected to fail.

## Cost
Bug 466 is open again.

## Attempts
The node could stop looking for the retry when it hands over the answer. A retry that crosses that answer on the wire would then run twice, so the change needs a tester's time, and there was none left.

## In 0.7.0
An answer that is acknowledged within `station_timeout_ms` earns its receipt whatever fault delayed it. Both cases have a device that takes 1.5 s, so they now state that timeout, and both pass.
It stays open if the write's own node dies with the receipt, which `confirmed_command_runs_again_though_its_node_died_with_the_receipt` is expected to show.
