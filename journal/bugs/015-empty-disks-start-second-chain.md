# 15: three empty disks pass for a new cell

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A removed cell came back after its nodes had got new disks one by one, and began again at record 0. So did a cell that a
restore from the archive had left out. Neither chain noted a loss.

## Cause
Only a term on some disk showed that a cell had run, and no node copied a removed cell's chain to a new disk.

## Fix
Removed cells go on replicating. The roster also lists the cells that have run, and those wait for `accept-loss` on
three empty disks. `init` learns that from the running nodes. A node that starts on a folder with histories and no log
knows that it was restored, and lists all its cells.

## Test
In `crates/qgate/tests/node/removed_cells.rs`: `new_disks_get_the_chain_of_a_removed_cell`,
`empty_disks_are_a_loss_for_a_cell_that_init_has_seen_running` and `a_cell_that_a_restore_left_out_waits_for_an_operator`.
What is left is shown by `empty_disks_start_second_chain` in `tools/faults/cases`, as a known issue.

## Cost
`init` asks the nodes while any cell isn't known to have run, which takes 1.5 s if one is silent. A trial plant whose data
folders are wiped needs `accept-loss`, or a new key folder.

## Attempts
If all three disks go at once, nothing is restored and no `init` has seen the cell running, the nodes have the very files
of a new plant, which must start by itself. No rule can tell the two apart, so commissioning now ends with an `init`.
