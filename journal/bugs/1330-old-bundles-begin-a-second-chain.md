# 1330: old bundles begin a second chain

## Found by
Models that had written none of the product, as bugs 15, 93 and 327. Another saw that the proof in bug 15 assumed that `qgate run` alone must start a plant.

## How it showed
Three machines that were installed afresh from their first bundles began a new chain, and noted no loss. With read-only key folders, three empty disks did.

## Cause
Such machines hold what they held on the first day, and a node's own files were enough to begin a chain.

## Fix
A cell needs a *consent*. The key folder that plans the cell gets one, and `status` or `apply` gives it away to the cell's data folders, once two of its nodes can take it. The file that holds it states its own inode and time of birth, so no copy of a folder has any. Nodes that run from an administrator's key folder, as in the demo, leave their marks there instead. [The design](../births.md) has the options.

**Still open:** a cell's former machines can carry on a second chain from their old disks, if they reach none of its new nodes (bugs 93 and 327). They then see just what they would see if the move had never been made.
A backup of the key folder that is older than a cell plans it anew if `init` runs there while no node answers. It then has a consent, which begins a second chain after the loss of all three machines. Withholding it from nodes that run a later revision would narrow that, and is untried.
A copy that is made of hard links has the original file, and so its consent.

## Test
The tests in `crates/qgate/tests/node/consents.rs`, `a_cell_whose_marks_cannot_be_written_begins_once_on_an_administrators_word`, and the case `reinstalled_machines_start_second_chain`.
The tests of bugs 93 and 327 show what is left.

## Cost
A cell on bundles takes no write until an administrator has run one of the two commands. `status` can now change something, and says so when it does.
If the key folder was copied between planning and the first start, or an earlier version planned the cell, it takes `init --forget` and `apply`.

## Attempts
The first fix listed the consents that a key folder had spent, so a missing line passed for permission. That needed three patches: for files from `qgate revisions --to`, for a consent that one node alone had taken, and for `move` (bug 1644). A backup from before the first start still consented again.
Listing the consents that are left ended that, and removed the first and last of those patches.
