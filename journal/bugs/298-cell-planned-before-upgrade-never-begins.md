# 298: A cell that was planned under 0.3.0 waits, and the advice is wrong

## Found by
A model that was asked to break the fixes.

## How it showed
A cell was in the plant file of 0.3.0, and was first started after the upgrade. It waited, and `status` advised only `accept-loss`, which notes a loss for good.
The fix of bug 171 had caused this.

## Cause
A roster of 0.3.0 doesn't say which cells are new. The cure was `init --forget` with the nodes stopped, and only the changelog said so.

## Fix
`status` tells this case from a loss and names the cure, which is also a step of the upgrade. `--forget` now works while the nodes run, if the cell stays on them.

## Test
`a_roster_of_an_older_release_is_no_evidence_that_a_cell_is_new`, in `crates/qgate/tests/node/births.rs`. It was seen to fail without the fix, and to pass with it.

## Cost
Such a cell still doesn't begin by itself.

## Attempts
The upgrade's `init` could take each cell that it doesn't find running for new. But a cell whose three disks were lost under 0.3.0 looks the same, which is bug 171.
