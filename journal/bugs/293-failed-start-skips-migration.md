# 293: Bug 177 remains if the first start after the upgrade fails

## Found by
A model that had written none of the product, as it tried the fixes for storage and the audit trail.

## How it showed
The peer port was in use for a moment at a node's first start. At the second, the cell took its old accepted loss for a new one.

## Cause
The migration went by the checkpoint's format, which a start rewrites before it opens any cell. I had written that gap down as a cost.

## Fix
It goes by the chain, which has no record of format 4 until the cell has run under this release.

## Test
`heads_of_a_loss_that_an_earlier_release_accepted_prove_no_new_one` now has a start that opens no cell. The finder's script failed without the fix,
and passes with it.

## Cost
None.

## Attempts
The first one worked.
