# 453: a release whose end a node missed under 0.3.0 spreads after the upgrade

## Found by
A model that tested the tools for operators, on real nodes.

## How it showed
One node was off for `release --undo`. After the upgrade, each peer that rebooted took up its release, until the cell served no station. Running `--undo` again ends it.

## Cause
A node takes a peer's word on a release unless the chain's summary shows a later end. A summary has such notes only from format 4 on, since the stored ones of 0.3.0 lack them and every node's must be the same.

## Fix
Before a node takes up a release that it has heard of, it searches its own records from that time up to the first of format 4. If they end the release, it goes on without it. It then tells its peers of that end, as it does of one in its summary.

## Test
`a_node_that_missed_the_end_of_a_release_before_the_upgrade_does_not_pass_it_on` in `crates/qgate/tests/node/released.rs` was an expected failure.

## Cost
The node takes no write for up to a second, and for as long as the search takes. A node with a new disk still takes the release up if it hasn't copied those records within a second, unless the third node has searched since its own start.

## Attempts
Ignoring one peer's word on a release from before the upgrade was weighed. It would let a node with a new disk forward writes through a cell that is still released, which is worse.
The first search read only sealed history, and failed the test, in which a killed node has the end in its log. The second kept a release that both peers had, but one of them had only just heard of it too.
