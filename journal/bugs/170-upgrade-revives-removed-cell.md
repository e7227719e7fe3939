# 170: the upgrade takes up a removed cell on empty disks, and the witness raises an alarm

## Found by
A model that was asked to break the first fixes.

## How it showed
A cell was removed under 0.3.0, and its nodes later got new disks. After the upgrade the witness said that it had shrunk, and the feed failed.

## Cause
The nodes run each removed cell of the roster, and readers took the three empty copies for its chain.

## Fix
That of bug 182: readers pass over a removed cell of which no node has a record. `accept-loss` does too, so no second chain begins. If one copy is left, `status` asks for `accept-loss`.

## Test
The two tests of `tests/audit/wholeness.rs` that use `stranded`, and `a_loss_in_a_removed_cell_can_be_accepted_if_a_copy_is_left` in the node tests.

## Cost
None beyond that of bug 182.

## Attempts
None failed.
