# 1330: old bundles begin a second chain

## Found by
Models that had written none of the product, as bugs 15, 93 and 327. Another saw that the proof in bug 15 assumed that `qgate run` alone must start a plant.

## How it showed
Three machines that were installed afresh from their first bundles began a new chain, and noted no loss. With read-only key folders, three empty disks did.

## Cause
Such machines hold what they held on the first day, and a node's own files were enough to begin a chain.

## Fix
A cell needs a *consent*. The key folder that plans the cell gets one, and `status` or `apply` gives it away to the cell's data folders, once two of its nodes can take it. The file that holds it states its own inode and time of birth, so no copy of a folder has any. Nodes that run from an administrator's key folder, as in the demo, leave their marks there instead. [The design](../births.md) has the options.

A folder that spends a consent first empties the file if that has other links, so a copy made of hard links loses it too.
A backup that is older than a cell plans it anew if `init` runs there while no node answers. It gives that consent up as soon as a node has the cell by a revision, while the folder's own revision lacks it.

A copy of a key folder knows that it is one, by the identity in `consents`, and keeps a line that says so. For a cell that it plans it gets only a claim. That becomes a consent when a node with records and a revision lacks the cell, and no node that answers has it.
A node whose files plan its cell anew on other nodes doesn't open that cell until one of those has answered.

**An assumption remains.** Three machines return from a power cut in a plant that never moved. Or they return from old images after a move, and reach no newer node. They hold and hear the same, and only making every power cut wait for a person would tell the two apart.
The same goes for an image of the administrator's whole disk, which keeps the file's identity.

## Test
The tests in `crates/qgate/tests/node/consents.rs`, `a_cell_whose_marks_cannot_be_written_begins_once_on_an_administrators_word`, and the case `reinstalled_machines_start_second_chain`.
`a_key_folder_of_hard_links_has_no_consent` and `a_key_folder_that_is_older_than_a_lost_cell_does_not_begin_it_again` were seen to fail on commit 1d70ba0d.
`nor_does_it_if_the_machines_have_its_own_bundles` and the last test of bug 327 were expected to fail until 0.7.0. The simulator's `three_old_nodes_that_know_of_no_move_start_no_second_chain` shows the assumption.

## Cost
A cell on bundles takes no write until an administrator has run one of the two commands. `status` can now change something, and says so when it does.
If the key folder was copied between planning and the first start, or an earlier version planned the cell, it takes `init --forget` and `apply`. So it does if the cell was planned while no node answered, and then applied from a copy.

In a plant without revisions, each cell that a copy plans takes `init --forget` too. A mistaken `--forget` stops a sound cell until one of the new nodes runs, or the file names the old ones again.

## Attempts
The first fix listed the consents that a key folder had spent, so a missing line passed for permission. That needed three patches: for files from `qgate revisions --to`, for a consent that one node alone had taken, and for `move` (bug 1644). A backup from before the first start still consented again.
Listing the consents that are left ended that, and removed the first and last of those patches.
