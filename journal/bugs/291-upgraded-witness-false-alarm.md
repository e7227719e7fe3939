# 291: an upgraded witness raised a false alarm for a removed cell

## Found by
A model that was asked to break the second fix of [bug 182](182-removed-cell-blocks-audit.md).

## How it showed
The witness was upgraded before the nodes, as the manual says. It reported that a cell which was removed under 0.3.0 had shrunk to no records, though all three disks held it.

## Cause
It took the nodes' lists of cells for the state of their disks, and 0.3.0 doesn't list removed cells.

## Fix
It asks each listed node for the heads on its disk, as for any other cell. An alarm for a cell that no node lists needs the answers of all.

## Test
`a_removed_cell_that_its_nodes_hold_and_do_not_list_is_no_alarm` in `tests/audit/wholeness.rs`, which fails without the fix.

## Cost
The nodes of a removed cell are asked in each round, even if it has no records.

## Attempts
None failed.
