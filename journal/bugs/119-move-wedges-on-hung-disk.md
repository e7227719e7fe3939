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

A node that failed between the test and the new node's two rounds still stopped the cell. The old node now [speaks in its place](../moving-a-cell.md#when-a-node-that-stays-fails).
That also finishes a step whose record can't be committed, in the same run of the command or in a later one.

## Test
`no_sound_node_is_replaced_while_a_disk_that_stays_has_hung` in the simulator's `moves.rs`, and
`no_node_leaves_while_one_that_stays_cannot_flush` in `crates/qgate/tests/node/moves.rs`.
The simulator's `new_node_finishes_its_copy_from_whichever_node_is_left` was seen to fail without the second fix, and to pass
with it. So was a run of real nodes with 1.5 million records. [The model check](../model-check.md) has the step too,
but its bounds are too small to show that the same term is needed.
For the third fix, the simulator's `cell_outlasts_a_failure_before_its_new_node_has_heard_both_others` and the real nodes' `a_cell_outlasts_a_node_that_fails_under_the_record_of_a_move`
were seen to fail without it. `cell_outlasts_the_loss_of_either_node_that_stays_at_any_step` tries 200 moments. The model check doesn't cover it.
The seeds hardly reach it, so 66,000 were run once with a wait of 2 ms in place of the second, and with more moves, cuts and lost disks. None broke P1 to P3. One found [bug 356](356-new-node-waits-for-forgetful-source.md), and two failed a check of resends away from this path.

## Cost
A few flushes for each step, and 3 s to notice a hung disk. If a node fails during the copy, writes still wait for its end.
After a failure just as the new node joins, they wait a second, and up to about 10 s while the command waits for the silent node. The absent node's return has the new one recover again.
Two nodes that stay no longer recover from a reboot without a new node that has yet to join, unless it is declared lost. The status and the ballot have one more field or value.

## Attempts
The log alone is no evidence in a quiet cell, where a hung disk has acknowledged everything. `Fitness::SlowDisk` lasts a
minute after one slow flush, and would have refused sound moves.

The first two fixes gave up on the last gap, in the belief that it takes quorums over four nodes in the engine. A leader could take back a record
that isn't committed, but that covers one flush of the gap, and only if the leader is the sound one.

The third fix first retired the old node as soon as any log had the record. If that log's node then failed, the other two could no longer go on without the move.
So an uncommitted record is acted on only once it is overdue.

On real nodes, one that stays was then killed or paused within 0.2 s of the old node's leaving. Writes stayed off in 11 of 16 runs without the fix, and in 4 of 48 with it.
In those four the old node had come back and voted while the command waited for a paused node, so the command's term was stale. It now reads that term again, and 40 more runs with a pause all went on, within 8 s.
The real nodes' test failed in 2 of 3 runs without that.

It takes two faults to stop the cell now: the old node is down as well, or the command is interrupted between the commit and the old node's word.
