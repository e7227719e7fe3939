# 383: a move drops a sound node for one with an abandoned copy

## Found by
A model that had written none of the product, as it tested the tools for operators.

## How it showed
A cell was restored from an archive, and later moved back to a node that it had left before. That node could never join, `qgate move` waited for it for good, and the cell had no spare.

## Cause
Nothing compared the new node's old copy with the chain before the old node left. Afterwards it [failed to halt](382-returning-disk-never-halts.md), so it seemed to be copying.

## Fix
The new node says where its copy ends, and both nodes that stay compare that with their chains first. The command refuses, and names the cure.

## Test
The end of `a_former_node_adds_no_lost_records_to_the_archive` in `crates/qgate/tests/node/moves.rs` was seen to fail without the fix.

## Cost
Two more orders in a step to a node that has held the cell before.

## Attempts
None failed. If the others have released the records at that place, nothing can be compared, and the new node skips past its copy as it joins.
