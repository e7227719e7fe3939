# 401: damage on a node that stays made `move` distrust a sound copy

## Found by
A model that was asked to break the fix of bug 383, on real nodes.

## How it showed
A node that stays had 8 bad bytes in its tail. A move back to a former node failed, and said that this one's copy was contradicted.

## Cause
A chain ends at its damage, and a copy that reached beyond that end counted as another chain.

## Fix
A longer copy is contradicted only by a chain that has no damage.

## Test
`damage_on_a_node_that_stays_contradicts_no_old_copy` in `tests/node/moves.rs`.

## Cost
None.

## Attempts
None failed.
