# 40: a node with an emptied folder forgets a release

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A cell was released, and one node then got a new disk. It served the cell's stations, took the lead, and forwarded their writes.

## Cause
A release lived only in a file of each node's data folder.

## Fix
A node's status says whether it has released the cell. A node that recovers hears from both peers anyway, and if both say
so, it connects to no controller. Its supervisor then releases the cell within a second.

## Test
`a_node_with_a_new_disk_learns_of_a_release_from_its_peers`, in `crates/qgate/tests/node/release_order.rs`.
What is left is shown by `partial_release_lost_with_disk` in `tools/faults/cases`, as a known issue.

## Cost
One byte in a status, as part of protocol 4. Until it has heard its peers, the node takes connections and may pass polls on.

## Attempts
The chain's notes are no guide, since a release needs no quorum, and a node that missed its end goes on noting it. For the
same reason one peer's word is not enough. So a release that missed one node is still lost with another's disk, and so is
one whose node is killed in the second after its recovery. `status` reports either as a partial release.
