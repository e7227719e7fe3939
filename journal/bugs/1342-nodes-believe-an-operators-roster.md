# 1342: nodes believe an operator's roster

## Found by
A model that had written none of the product, on commit 53f97479.

## How it showed
An operator edited his own roster and ran `qgate move`. The cell's nodes closed it, and no `apply` worked any more.

## Cause
A node stored whatever placement an order had, and the highest `since` won for good.

## Fix
A node takes a later placement only from another node's roster, which it asks for. It replaces a member only as its own plant file says.

The record behind the order `Retire` may be unable to commit before it. So the leaving node asks the new members' admin ports, and obeys only if one has that record in its log, with the term that the order states. Its plant file must also move the cell off it.

## Test
`no_node_takes_an_operators_word_for_where_a_cell_is` and `a_node_retires_from_a_pending_move_only_on_a_record_that_a_member_has`, in `crates/qgate/tests/node/administrators/mod.rs`.

## Cost
A node that reaches no node which knows of a move can't learn of it from the command.

## Attempts
Checking only the names against the revision was weighed, and not built. It would pass a false `since` for the present nodes, which blocks every later move.

The first check of `Retire` also looked for the cell in the admin port's plant, which lacks a cell that the node has left. So it refused every such order, and its own test passed. `a_cell_outlasts_a_node_that_fails_under_the_record_of_a_move` caught that.
