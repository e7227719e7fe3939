# 300: a chain that was restored from before a move looked unsigned

## Found by
A model that was asked to break the fix of [bug 94](094-unsigned-parts-can-be-forged.md).

## How it showed
After a restore from an archive older than the last move, `log` called every later record unsigned, while `verify` found two signatures.

## Cause
That fix had `log` count only the nodes in the chain's last `members` record, and a restore logs none.

## Fix
`log` counts any two nodes again, and `verify` fails a copy in which a former node's head would make a record look signed. No sound copy has such a head, since a node stops guarding a cell before the record that replaces it.

## Test
`a_restored_chain_that_still_names_former_nodes_is_not_marked` in `tests/audit/unsigned.rs`.

## Cost
None.

## Attempts
The filter rested on a wrong guess, that a node goes on signing for a moment after it has left.
