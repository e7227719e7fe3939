# 307: `status` names no cure for a new disk that waits for a retired node

## Found by
A model that had written none of the product, as it tried the fixes for storage and the audit trail.

## How it showed
A removed cell's third node had been retired and declared lost. A node with a new disk then stayed `recovering` for good, and `status` said that it
would rejoin by itself.

## Cause
The advice to declare the node lost was left out once any node held it as lost. The new disk had forgotten that. Before the fix of bug 207, the wait
was hidden.

## Fix
The advice goes by the node that waits.

## Test
`a_retired_node_of_a_removed_cell_can_be_declared_lost` now replaces the disk twice. It failed without the fix, and passes with it. The finder's
script passes.

## Cost
None.

## Attempts
The first one worked.
