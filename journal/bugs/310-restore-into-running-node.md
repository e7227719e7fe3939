# 310: a restore into the folders of running nodes was ignored

## Found by
A model that was asked to break the fix of [bug 212](212-restore-into-started-folder.md).

## How it showed
The archive was copied in while the nodes already waited on new disks. `accept-loss` succeeded, and the cell began at record 0.

## Cause
A node reads an archive's files only when it opens the history.

## Fix
A node refuses to accept a loss while its history is empty and has such files beside it, and asks for a restart. So does `declare-lost --accept-loss`.

One node's consent takes the others along, so that didn't help if only some folders had the archive. Each waiting node now reports an unread archive,
and `accept-loss` tells no node unless every node with an incomplete disk answers and has none.

## Test
`no_loss_is_accepted_while_an_archive_lies_unread_beside_a_running_node` in `tests/node/backup.rs`, and
`no_loss_is_accepted_while_an_archive_lies_unread_beside_only_one_node`. Each was seen to fail without its part of the fix.
So was `no_node_is_declared_lost_while_an_archive_lies_unread_beside_a_survivor`.

## Cost
`accept-loss` must reach the admin port of each node whose disk it gives up, where one used to be enough.

## Attempts
None failed.
