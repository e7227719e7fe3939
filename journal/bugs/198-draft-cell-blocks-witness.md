# 198: a cell that was only in a draft makes the witness and the feed fail

## Found by
A model that was asked to break the first fixes.

## How it showed
A cell was dropped from the file after `init` and before any node ran. The witness and the feed failed from the first day, and each search had a note.

## Cause
The roster kept the cell, the nodes rightly began no chain for it, and readers waited for its quorum.

## Fix
That of bug 182: readers pass over a removed cell of which no node has a record.

## Test
The two tests of `tests/audit/wholeness.rs` that use `stranded`, and `a_loss_in_a_removed_cell_can_be_accepted_if_a_copy_is_left` in the node tests.

## Cost
If a node's log is damaged meanwhile, adding the cell for real needs `accept-loss`.

## Attempts
None failed.
