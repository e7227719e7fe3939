# A restart or a release forgot a write that lay in a stalled device

## Found by
A model that tested 49e09ef.

## How it showed
A device hung with "set 100" unread. After a restart of all three nodes, or a release and its undo, "set 200" went out with no probe, and the device ran it first.

## Cause
Running nodes knew of the unanswered write, but a restart rebuilt that only from unsealed records. And the demand for reads was handed to the line once, while a release replaces the line.

## Fix
The chain's summary keeps each controller's newest unanswered write, by a digest of its name. Whenever a node makes a line, it looks there and renews the demand.

## Test
`a_restart_of_all_three_nodes_does_not_forget_an_unanswered_write` in the simulator, and `a_release_does_not_forget_an_unanswered_write` in `qgate/tests/node/release_order.rs`.

## Cost
The summary of format 4 has one more part, and applying a write decodes its record. [Bug 193](193-rename-forgets-unread-write.md) covers older formats and renames.

## Attempts
Probing every device after each start would have needed no new format. It was rejected, since it would shut out a healthy device that is only written to and ignores the probe.
