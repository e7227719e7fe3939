# 310: a restore into the folders of running nodes was ignored

## Found by
A model that was asked to break the fix of [bug 212](212-restore-into-started-folder.md).

## How it showed
The archive was copied in while the nodes already waited on new disks. `accept-loss` succeeded, and the cell began at record 0.

## Cause
A node reads an archive's files only when it opens the history.

## Fix
A node refuses to accept a loss while its history is empty and has such files beside it, and asks for a restart.

## Test
`no_loss_is_accepted_while_an_archive_lies_unread_beside_a_running_node` in `tests/node/backup.rs`, which fails without the fix.

## Cost
None. One node's consent is enough, so this doesn't help if the archive was copied to only some of the running nodes.

## Attempts
None failed.
