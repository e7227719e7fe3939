# 453: a release whose end a node missed under 0.3.0 spreads after the upgrade

## Found by
A model that tested the tools for operators, on real nodes.

## How it showed
One node was off for `release --undo`. After the upgrade, each peer that rebooted took up its release, until the cell served no station. Running `--undo` again ends it.

## Cause
A node takes a peer's word on a release unless the chain's summary shows a later end. A summary has such notes only from format 4 on, since the stored ones of 0.3.0 lack them and every node's must be the same.

## Fix
None. The upgrade now begins with a check that no cell is released on only some nodes, which `qgate status` shows.

## Test
`a_node_that_missed_the_end_of_a_release_before_the_upgrade_does_not_pass_it_on` in `crates/qgate/tests/node/released.rs` shows it, and is expected to fail.

## Cost
None.

## Attempts
Two fixes were weighed, and neither was tried. Ignoring one peer's word on a release from before the upgrade would let a node with a new disk forward writes through a cell that is still released, which is worse.
Searching the old records for the end fails for a node with a new disk, which must decide before it has them, and may have to read all that was logged since the release began.
