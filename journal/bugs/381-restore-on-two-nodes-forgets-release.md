# 381: a cell that is restored on two nodes forgets its release

## Found by
A model that had written none of the product, as it tested the tools for operators.

## How it showed
A released cell lost its three disks, and two were restored from the archive. After `declare-lost --accept-loss` it served writes, and its chain showed no end of the release.

## Cause
The chain's word on a release counted only while the cell waited for an operator, and only once both peers were heard or lost. The declaration ended the first as it brought about the second.

## Fix
The chain's word also counts while the node recovers after an accepted loss. So does that of the node's own copy.

## Test
`a_release_outlasts_a_restore_on_two_nodes` in `crates/qgate/tests/node/backup.rs` was seen to fail without the fix.

## Cost
None.

## Attempts
None failed.
