# 3341: a stop with many slow cells is cut off before its last handover

It was never released.

## Found by
A model's second reading of the test of [a stop's turns](../a-stop-goes-cell-by-cell.md). It wasn't seen in a run.

## Cause
The turns could take 20 s, and the last handover 3 s more. That was chosen for the service manager's 30 s. But the node itself exits 20 s after the signal, whatever it has in hand.
A loop with 70 or more cells that each used their whole turn, as slow controllers or swamped peers make them, could so end as if it had been killed.

## Fix
The turns take 15 s at most.

## Test
An assertion in `signals.rs` stops the build unless the turns and the last handover fit into the node's limit.

## Cost
With over 60 cells on one loop, a turn is cut short up to a quarter sooner. The runs with 380 cells weren't repeated.
