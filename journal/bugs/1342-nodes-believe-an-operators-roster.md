# 1342: nodes believe an operator's roster

## Found by
A model that had written none of the product, on commit 53f97479.

## How it showed
An operator edited his own roster and ran `qgate move`. The cell's nodes closed it, and no `apply` worked any more.

## Cause
A node stored whatever placement an order had, and the highest `since` won for good.

## Fix
A node takes a later placement only from another node's roster, which it asks for. It replaces a member only as its own plant file says.

One order still rests on the operator's word, since its record may be unable to commit before: `Retire`. A node takes it only if its plant file moves the cell off it, and only for its own place. The chain is then owed an `act`. So while a move is pending, an operator who forges that order can still make the leaving node believe in a step that no record has.

## Test
`no_node_takes_an_operators_word_for_where_a_cell_is`, in `crates/qgate/tests/node/administrators/mod.rs`, was seen to fail on the program of 0.5.0, and to pass with the fix. No test covers the `act`.

## Cost
A node that reaches no node which knows of a move can't learn of it from the command.

## Attempts
Checking only the names against the revision was weighed, and not built. It would pass a false `since` for the present nodes, which blocks every later move.
