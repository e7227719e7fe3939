# 177: An upgrade takes an accepted loss for a new one

## Found by
A model that had written none of the product, as it tried the fixes for operators. The cause is its reading of the code,
and no second reader has checked it.

## How it showed
A quiet cell that had accepted a loss under 0.3.0 refused writes after the upgrade. A second `qgate accept-loss` cured
it. This is a regression.

## Cause
`restore` in `stored_cell.rs` takes the heads that the old loss left behind for evidence of a new one.

## Fix
Open. Heads that an accepted loss has outdated must not count.

## Test
None yet.

## Cost
None, since the code is unchanged.

## Attempts
None was made.
