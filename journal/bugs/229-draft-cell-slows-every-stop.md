# 229: A cell that was only in a draft makes every stop take 3 s

## Found by
A model that had written none of the product, as it tested the tools for operators.

## How it showed
A cell left the plant file before any node had run it. Each planned stop then waited its full 3 s.

## Cause
The nodes run it as a removed cell, which rightly never begins. Their note of their own start waited for its quorum, and a stop waits for notes.

## Fix
A stop doesn't wait for a cell that has neither a record nor a controller.

## Test
`a_stop_does_not_wait_for_a_cell_that_was_only_in_a_draft`, in `crates/qgate/tests/node/removed_cells.rs`. It was seen to fail without the fix, and to pass with it.

## Cost
A new disk that stops before it has copied any of a removed cell leaves no note of its start there.

## Attempts
Not running a removed cell that the roster has as new would keep a new disk from a chain that `init` has never seen.
