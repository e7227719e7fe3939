# 216: Damage to a removed cell's history shows nowhere

## Found by
A model that had written none of the product, as it tried the operator's tools on commit 373e9f8.

## How it showed
All three copies of a removed cell were changed. The nodes logged that they couldn't repair it, and `status`, `doctor` and the metrics had nothing.

## Cause
That of [bug 207](207-up-before-removed-cell-is-copied.md). The metrics also looked only at the cells in the plant file.

## Fix
The fix of bug 207 covers `status` and `doctor`. A removed cell now has `qgate_cell_damaged` and `qgate_cell_halted`, so the alerts cover it.

## Test
`a_removed_cell_has_metrics_of_its_history_and_none_of_its_service` failed without the fix, and passes with it. The finder's script passes.

## Cost
Two series for each removed cell.

## Attempts
Giving it all of a cell's metrics would raise the alerts about writes for a cell that takes none.
