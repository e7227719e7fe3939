# 311: a node released a cell just after it had said that the release was over

## Found by
A model that was asked to break the fix of [bug 40](040-new-disk-forgets-release.md).

## How it showed
`release --undo` ran within a second of a node's return, and exited with 0. That node then refused its stations.

## Cause
The node had only heard of the release, so the order found nothing to end. Its supervisor took the release up afterwards.

## Fix
The order first takes up what the node has heard, and then ends that.

## Test
`a_release_that_a_node_has_only_just_heard_of_can_be_ended` in `tests/node/release_order.rs`, which fails without the fix.

## Cost
An order to end a release waits up to 0.5 s for a quorum. With a longer deadline, such a node refuses at first, and the command must be run again.

## Attempts
The first version waited only if the order itself took the release up. The supervisor may have done so a moment before.
