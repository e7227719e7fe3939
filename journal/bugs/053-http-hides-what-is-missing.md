# Over HTTP, an empty answer passed for whole

## Found by
A model that tested the released program as separate processes, and had written none of it.

## How it showed
A released time, a cut-off node and a node that the cell had left each gave status 200 and no line.

## Cause
HTTP refused a short list of gaps and swallowed the rest. `/audit/log` never asked how long the chain should be, and a node that was no replica counted as current.

## Fix
[The rule for whole answers](../whole-answers.md): every gap but a hint is refused, and `/audit/log` is the plant's search held to one copy.

## Test
`nothing_is_whole_without_a_quorum_to_say_how_long_it_is`, `a_cell_is_followed_to_nodes_that_this_machine_does_not_expect` and `a_release_is_noted_from_its_start_though_it_was_logged_later` in `tests/audit/wholeness.rs`.

## Cost
More searches over HTTP need `partial=true`. `/audit/log` takes two of a node's 16 places for searches, and needs to reach the leader's or another node's admin port.

## Attempts
None.
