# 119: a move with one hung disk stops the cell for good

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
One follower's disk hung, which cost the cell nothing. `qgate move` then took a sound node out first. From then on the
cell took no write, although two sound nodes were up.

## Cause
Only the two nodes that stay can commit a `members` record, and nothing takes one back. The leader allowed the stayer a lag
of 2,048 records, and the command judged nodes by a phase that a hung disk doesn't change.

## Fix
Each node writes and flushes a small file before a step. One that can't goes first if it is to leave, and stops the move if
it is to stay. The leader also appends the record only while both disks that stay hold all that is committed.

If a node failed while the new one copied from it, the new one began its recovery again, which needs both. It now finishes
from the other node, up to the end that both rounds had fixed. That node's log must have ended in the same term, so that it
was a part of the best one and displaces nothing. A replaced machine gains the same.

## Test
`no_sound_node_is_replaced_while_a_disk_that_stays_has_hung` in the simulator's `moves.rs`, and
`no_node_leaves_while_one_that_stays_cannot_flush` in `crates/qgate/tests/node/moves.rs`.
The simulator's `new_node_finishes_its_copy_from_whichever_node_is_left` was seen to fail without the second fix, and to pass
with it. So was a run of real nodes with 1.5 million records. [The model check](../model-check.md) has the step too,
but its bounds are too small to show that the same term is needed.
`cell_outlasts_a_failure_before_its_new_node_has_heard_both_others` shows what is left, and is expected to fail.

## Cost
A few flushes for each step, and 3 s to notice a hung disk. If a node fails during the copy, writes still wait for its end.

## Attempts
The log alone is no evidence in a quiet cell, where a hung disk has acknowledged everything. `Fitness::SlowDisk` lasts a
minute after one slow flush, and would have refused sound moves.

A node that fails between the test and the new node's two rounds still stops the cell until it is back or replaced. That is
about a tenth of a second in each step. Only the failed node can show that the old one's promises are void, so closing
the gap takes quorums over four nodes, and [that was not built](../moving-a-cell.md). A leader could take back a record
that isn't committed, but that covers one flush of the gap, and only if the leader is the sound one.
