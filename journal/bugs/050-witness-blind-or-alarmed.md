# The witness was content with a stale copy, and raised an alarm in a move

## Found by
A model that tested the released program as separate processes, and had written none of it.

## How it showed
It reported success when it saw only former nodes or one empty node. While a move was pending it asked the new nodes, and said that the chain had shrunk.

## Cause
It asked the plant file's nodes, and counted any answer as having seen the cell.

## Fix
It uses [the rule for whole answers](../whole-answers.md). A cell is seen only if a quorum vouches for its length, a copy reaches that, the last witnessed head was compared, and the key folder lets its present nodes sign. Only nodes that keep the cell can show that it has shrunk.

## Test
`a_witness_sees_a_cell_only_through_a_quorum_and_where_the_roster_has_it` and `a_cell_is_followed_to_nodes_that_this_machine_does_not_expect` in `tests/audit/wholeness.rs`.

## Cost
A witness's round fails while a cell has no quorum.

## Attempts
Following a moved cell without the new roster would mean trusting the nodes' word on who may sign.
