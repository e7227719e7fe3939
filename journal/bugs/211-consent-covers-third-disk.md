# 211: Accepting the loss of two disks also covers the third

## Found by
A model that had written none of the product, as it tested the tools for operators.

## How it showed
The operator accepted the loss of two disks while the third node was off. That node then started without its disk mounted,
and the cell began again at record 0.

## Cause
The consent was one flag, which cleared any later list of incomplete disks.

## Fix
A node keeps the names of the disks that were incomplete when it was told, and waits again if another is.

## Test
`consent_to_the_loss_of_two_disks_does_not_cover_the_third`, in the simulator's `recovery.rs`. It was seen to fail without the fix, and to pass with it.

## Cost
If the third disk turns out to be lost too, `accept-loss` is needed again.

## Attempts
None failed.
