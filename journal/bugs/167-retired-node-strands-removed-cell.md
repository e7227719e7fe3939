# 167: a removed cell waits for ever for a retired node

## Found by
A model that was asked to break the first fixes.

## How it showed
One node of a removed cell was retired, and another rebooted later. It waited for the retired one, which `declare-lost` would not name, and the witness and the feed failed.

## Cause
A recovery needs both peers, or an operator's word that one is lost. `declare-lost` knew only the nodes and cells of the plant file.

## Fix
`declare-lost` takes a retired node of a removed cell, and `status` prints the command. Readers no longer need a removed cell's quorum.

## Test
`a_retired_node_of_a_removed_cell_can_be_declared_lost`, in the node tests.

## Cost
An operator has to run one command before the cell signs and repairs its chain again.

## Attempts
Having the nodes take an unlisted peer for lost was dropped. A file that lacks a node doesn't show that the node has stopped.
