# 11: `init` takes nodes that it can't ask for stopped

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A device was removed from one cell and given to another, while the first cell's nodes were behind a firewall or refused
a new token. `init` called the file sound, and two chains wrote to the device by turns.

## Cause
Every error but silence on an open port counted as a stopped node, and so did a client that couldn't be made.

## Fix
A device changes cells only if every listed node of its old cell answers, and lacks it. A stopped node is no pass
either, since it would guard the device again if it started on its old file. A node that has left the file counts as gone
unless its last peer port still takes connections.

## Test
`a_device_stays_with_a_cell_whose_nodes_cannot_be_asked`, in `crates/qgate/tests/node/one_chain.rs`.

## Cost
A dead node must be replaced, or taken out of the file, before a device can leave its cell.

## Attempts
Two answers of three looked enough, as for a quorum. But followers replicate writes to a controller that they don't
list, so one node with the old file can still lead and send.
