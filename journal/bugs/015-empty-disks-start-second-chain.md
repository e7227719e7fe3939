# 15: three empty disks pass for a new cell

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A removed cell came back after its nodes had got new disks one by one, and began again at record 0. So did a cell that a
restore from the archive had left out. Neither chain noted a loss.

## Cause
Only a term on some disk showed that a cell had run, and no node copied a removed cell's chain to a new disk. A cell
passed for new whenever nothing said otherwise.

## Fix
Removed cells go on replicating. A cell begins by itself only while the roster says that it is new, and each node notes
beside its key that the cell has run, before the first record. [The design](../births.md) has the rule. A node that
starts on a folder with histories and no log knows that it was restored, and takes all its cells to have run.

One case is left, and no rule can prevent it: no `init` has seen the cell running, and every machine that has is
installed afresh or taken out of the plant file. Those machines hold the bytes of a plant's first day, and hear what they would hear then, since a
controller keeps nothing for them. A program that waits there also waits on the first day, and `qgate run` alone must start a new plant.

If no node can write to its key folder, emptying the three data folders is enough to get there. The nodes then have no other place that outlasts a disk.

## Test
In `crates/qgate/tests/node/removed_cells.rs`: `new_disks_get_the_chain_of_a_removed_cell`,
`empty_disks_are_a_loss_for_a_cell_that_init_has_seen_running` and `a_cell_that_a_restore_left_out_waits_for_an_operator`.
In `births.rs` beside it: `one_mark_keeps_three_empty_disks_from_beginning_again` and `no_chain_begins_before_its_mark_is_on_disk`.
Those two and the case `empty_disks_start_second_chain` were seen to fail without the fix, and to pass with it.
What is left is shown by `reinstalled_machines_start_second_chain` in `tools/faults/cases`, as a known issue, and by
`three_empty_disks_do_not_begin_again_where_no_mark_can_be_written`. The test of the mark also shows that each node waited at its file, and that the chain begins once it can go on.
A second model read that change, and found the test stricter than before.

## Cost
A cell's first election waits for a few more flushes. A trial plant whose data folders are wiped needs `accept-loss`, or a
new key folder. A node that can't write its file of marks only warns.

## Attempts
The first fix had only `init` note which cells have run. The other ideas are in [the design](../births.md).
A node could refuse to begin a chain until its mark is written. A plant with read-only key folders could then start only by accepting a loss that never was, so that was not built.

## Later
[Bug 1330](1330-old-bundles-begin-a-second-chain.md) closed both cases that were left here, and replaced the test of the unwritable marks.
