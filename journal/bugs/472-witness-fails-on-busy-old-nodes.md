# 472: during the upgrade, most of the witness's rounds fail on a busy cell

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
A witness of 0.4.0 read healthy nodes of 0.3.0 that took ten writes a second. It called the cell not seen in 18 of 30 rounds. It kept the heads, and raised no alarm.

## Cause
From reading, a round needs a copy that reaches the committed length. A node of 0.4.0 waits for its disk to get there, and an older one doesn't.

## Fix
None. It ends when the cell's nodes are upgraded.

## Test
`a_witness_sees_a_busy_cell_on_nodes_of_an_earlier_release` in `crates/qgate/tests/audit/wholeness.rs` shows it with stand-ins for such nodes, and is expected to fail.

## Cost
None.

## Attempts
None has been made. It was found too late for a fix to be tested.

## How it ended
The commands no longer serve running nodes of 0.3.0 or earlier. The code for those nodes and the tests of it were deleted. Their stored data still opens.
