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
If the third disk turns out to be lost too, `accept-loss` is needed again. The command waits 10 s for a node that is off.

## Attempts
At first the command told the nodes at once. Just after a start they may know of only two disks out of three, so the cell went on waiting, and a test
failed now and then. It now waits until all three name the same disks, as `accepting_a_loss_waits_for_a_node_that_is_just_starting` shows.
