# 208: One node with an old bundle revives a removed cell

## Found by
A model that had written none of the product, as it tested the tools for operators.

## How it showed
A cell was removed, and its device went to another cell. A replaced machine of the old cell then got its first bundle, and
two chains wrote to the device. In 0.3.0 that took a cell which had lost only the device, and so still ran.

## Cause
The peers of a removed cell stay full members, so they elected the stale node and flushed its writes. Only the leader's own
plant file said which devices it may write to.

## Fix
Each node tells its peers the cell's devices, and the revision of its key folder's roster, before its first status. A node
connects to no device that a peer with newer files lacks, unless the other peer has it too.

## Test
`a_node_with_an_old_bundle_writes_to_no_device_that_both_its_peers_have_given_up`, in `crates/qgate/tests/node/removed_cells.rs`.
It was seen to fail without the fix, and to pass with it.

## Cost
One more message for each cell and session. A removed device gets no more writes once two nodes have reloaded, even if the
leader hasn't. Two stale nodes still make a quorum, as any two nodes do.

## Attempts
Barring a cell that the peers have removed would have left the case of a single device. Asking for a second node's word on
every device would make a new controller wait for two reloads.
