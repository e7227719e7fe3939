# Rolled-back folders and an erased cell passed `verify --witness`

## Found by
A model that tested the released program as separate processes, and had written none of it.

## How it showed
Three folders were rolled back and given other owners' names, which takes no key. And a removed cell's history was deleted from all disks. Both verified as intact.

## Cause
What to check came from the folders themselves: the cells from their listings, and the witnessed heads from their unsigned owners.

## Fix
A folder owes each witnessed cell that the roster puts on its owner. A witnessed head that no copy reaches is a cut if an owner signed it, or if an owner is no node of the cell. Otherwise the result is `NOT PROVED`, with status 2. Witnessed cells that no place holds are named.

## Test
`a_rollback_does_not_pass_the_witness_under_another_owner` and `a_removed_cell_cannot_be_erased_behind_the_witness` in `tests/audit/forgeries.rs`.

## Cost
`verify --witness` on a lagging folder alone exits with 2, where it passed.

## Attempts
Owing every witnessed cell would fail the check of one hall's three folders in a plant of many halls.
