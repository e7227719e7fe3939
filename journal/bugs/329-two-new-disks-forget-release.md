# 329: two new disks forget a release

## Found by
A model that followed a tester's lead, on real processes.

## How it showed
A release missed one node. The other two then got new disks, and the loss was accepted. The cell served stations and `status` showed no release, although the chain noted one without an end.
If the third node had the release, the new disks took it up as they should.

## Cause
A node asked only whether its peers had released the cell, and not what their chains said.

## Fix
A status also says when a release began that the sender's chain shows no end of. That counts as a peer's word while the cell waits for a loss to be accepted.

## Test
`a_release_that_only_the_chain_still_has_outlasts_two_new_disks` in `crates/qgate/tests/node/release_order.rs` was seen to fail without the fix. `a_release_outlasts_two_new_disks` passed before it too.

## Cost
Up to 10 bytes in a status. A cell that is restored to a moment inside a release comes back released, until `qgate release --undo`.

## Attempts
The chain's word could count in every recovery. But a release stays open there if its only node was moved out, and any later new disk would then release the cell.
A release that never had a quorum is in no chain, and is lost with the disks that held it.

Its time is [a break](../breaks.md), though, since no two nodes ran through it, so no answer vouches for it. The case `release_is_lost_with_its_disk` has that. On 0.6.0, `state` was certain of the value from before the release.
