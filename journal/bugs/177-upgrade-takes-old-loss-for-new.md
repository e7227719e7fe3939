# 177: An upgrade takes an accepted loss for a new one

## Found by
A model that had written none of the product, as it tried the fixes for operators.

## How it showed
A quiet cell that had accepted a loss under 0.3.0 refused writes after the upgrade. A second `qgate accept-loss` cured it. The fix of bug 14 had
caused this.

## Cause
Since that fix, a signed head beyond a node's records proves a loss, and is set aside once the loss is on record. Earlier releases left such heads in
place, and a quiet cell never outgrew them.

## Fix
A node sets those heads aside if its chain has no record of format 4, and the newest segment's worth of records notes an accepted loss.
Without such a note they still count as proof. The first version went by the folder's format, which was [bug 293](293-failed-start-skips-migration.md).

## Test
`heads_of_a_loss_that_an_earlier_release_accepted_prove_no_new_one` in the store failed without the fix, and passes with it. So did a run of real
nodes that accepted a loss under 49e09ef and were then upgraded.

## Cost
Up to a segment is read once, and only where there are such heads. A loss that 0.1.0 accepted has no topic of its own, and asks for `accept-loss` again.

## Attempts
The ballot's era is 0 for every loss that an earlier release accepted, which looked like lasting evidence. But it would have excused those cells from
the rule for good.
