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
`old_nodes_copy_does_not_count_once_it_is_being_replaced` now interrupts the operator, who would otherwise finish the step. A second model read it, and found its faults and assertions unchanged.

## Cost
A few flushes for each step, and 3 s to notice a hung disk. If a node fails during the copy, writes still wait for its end.
After a failure just as the new node joins, they wait a second, and up to about 10 s while the command waits for the silent node.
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

A second model then broke the fix in four more ways, on real nodes.

| what it found | what changed |
| --- | --- |
| The old node was retired on a record whose only holder had since died. One lost disk then took `accept-loss`, which was worse than before. | An uncommitted record is acted on only if every sound node that stays has it, by fresh answers, and one of them reaches the new node. |
| A leader that fell silent as it committed left the word ungiven for good. | Any run gives the word, whenever a member lacks the newest record. |
| A node that had held the cell before took itself for a full member, and dropped the word. | It begins its recovery as it gets the word. |
| The node that had been away made the new one recover again, which needs the third. | It takes the word of a new node that has the record. |

The tests are `no_node_retires_on_a_record_that_a_sound_node_lacks` and `a_second_run_vouches_for_a_node_that_had_the_cell_before` on real nodes, and the simulator's
`node_that_missed_the_new_one_joining_makes_a_quorum_with_it`.

The last of those changes first left the new node without records, if the returning node still led: it dropped the new node's request as it took it in. Two seeds of the harsher
simulator found that. The new node now asks only afterwards, and 40,000 such seeds had no outage.
No scripted test fails without that change: `new_node_follows_a_leader_that_missed_its_joining` passes either way, at each of 60 lengths of its cut.

The last single fault was a cut between the two that stay, which stopped the cell in 20 of the 2,000 runs of `cell_outlasts_a_cut_between_the_nodes_that_stay_at_any_step`. We had put them all down to the moment of the record, which was wrong.
In 18 the old node was all that joined the other two, and each new try of the move took it away again. The command, and the simulator's operator, now check that link first. The case `move_takes_the_bridge_away` shows that on real nodes.
In two the leader had an uncommitted record that the other node couldn't get. It now hands the lead to the old node, which reaches both and commits its own replacement. Writes wait the 2 s until that node takes its place again.
