# 1330: old bundles begin a second chain

## Found by
Models that had written none of the product, as bugs 15, 93 and 327. Another saw that the proof in bug 15 assumed that `qgate run` alone must start a plant.

## How it showed
Three machines that were installed afresh from their first bundles began a new chain, and noted no loss. With read-only key folders, three empty disks did.

## Cause
Such machines hold what they held on the first day, and a node's own files were enough to begin a chain.

## Fix
A node needs an administrator's *consent*, which it keeps only in its data folder. `status` and `apply` give it, and the key folder notes each cell that it has let begin or seen running. It gives none twice. Nodes that can leave their marks in the administrator's own key folder need none, as in the demo.

**Still open:** a cell's former machines can carry on a second chain from old copies of their disks (bugs 93 and 327). Nothing was tried for those. A copy of the key folder that never saw the cell running consents again.

## Test
`machines_that_are_installed_afresh_from_their_first_bundles_wait_for_a_loss_to_be_accepted` and `a_cell_whose_marks_cannot_be_written_begins_once_on_an_administrators_word` were seen to fail on the program of 0.5.0, and to pass with the fix. The case `reinstalled_machines_start_second_chain` now passes.
The tests of bugs 93 and 327 show what is left.

## Cost
A cell on bundles takes no write until an administrator has run one of the two commands. `status` can now change something, and says so when it does.

## Attempts
None of these was built. A command of its own would be plainer, and would stop every script that follows the steps for commissioning, whose next command is `status`. A consent in the bundle that expires would rest on clocks, and miss a reinstall on the first day.

A second model found two gaps in the first fix. Files from `qgate revisions --to` consented again, since a revision can be older than its cells' births, so they now come with those consents spent. And a consent that one node had taken was lost with its folder, so `status` now waits for all three nodes, and `apply` for two. The other two tests in `consents.rs` cover these.
The price is that only the key folder which planned a cell can begin it without `accept-loss`.

`move` gives the consent too. An old script moved a cell that awaited it, after which `status` no longer began that cell. Why it did not was never traced.
