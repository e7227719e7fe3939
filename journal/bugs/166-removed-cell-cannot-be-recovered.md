# 166: `accept-loss` can't reach a removed cell

## Found by
A model that was asked to break the first fixes.

## How it showed
After a restore from the archive, a removed cell waited for `accept-loss`, which said that there was no such cell. The witness and the feed failed from then on, and `status` showed nothing.

## Cause
The fix of bug 12 had the nodes run removed cells, but the operator's commands knew only the cells of the plant file.

## Fix
`accept-loss`, `declare-lost` and `status` cover each removed cell of which some node has a record. They leave any other alone, since it could only begin a second chain.

## Test
`a_loss_in_a_removed_cell_can_be_accepted_if_a_copy_is_left`, in the node tests.

## Cost
`status` asks the nodes for their rosters while a removed cell recovers.

## Attempts
None failed.
