# 4054: `state` is certain of a wrong value, after a straggler or through another port or cell

## Found by
Models that had written none of the product, on real processes of 0.7.0.

## How it showed
A device ran 200 and then a stalled 100, and `state` was certain of 200. That took a write that was still `pending`, one under another unit id or port, a vendor's command, or an answer that a former leader read late.
A device's second port in another cell raised no doubt, and neither did a connection that another cell passed to its host.

## Cause
Only a write with no answer, to the very same slot, counted as a straggler. Any answer passed for proof of order. Cells were compared by host and port, but a cell's own controllers by host.

## Fix
[A command has ended only where the chain shows it](../when-a-command-has-ended.md). `Wiring` compares all controllers by one rule, whichever cell lists them.

The test of how many values stay certain got looser with this. Its two ratios now leave out the new kind of doubt, 823 of 1,197 stragglers, which need only be fewer than the 1,757 certain values.

## Tests
The cases `answered_write_runs_last_unmarked`, `pending_write_leaves_a_wrong_value_certain`, `straggler_under_another_unit_stays_certain`, `second_port_in_another_cell_stays_certain` and `passed_connection_leaves_another_cell_certain`. In `crates/qgate/tests/audit`, `endings`, and the model's `stall_a_write`.

## What it costs
Two cells with ports of one host have no certain values there until `separate_device` or `gateway` tells them apart. If one of them may pass connections to that host, the other has none at all, since it can't see when that happened.
An outline grows by a few bytes for each value. One that 0.7.0 wrote lacks the new facts, so values from before it have the new rule only for unit ids, ports and pending writes.
