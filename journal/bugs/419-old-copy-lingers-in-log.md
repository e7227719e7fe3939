# 419: `move`'s cure for a contradicted copy fails if that node had crashed

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
The history was moved away as advised, and the check passed. A sound node left, and the returning one halted.

## Cause
The abandoned records were also in the node's log, and `end_of_copy` looks only at the history.

## Fix
When `move` prepares a node whose log still has records of the cell, the node opens that cell's history and lets go of it again. The check then sees all the records, and the next clean stop seals them, so that they leave with the history.

## Test
`an_old_copy_that_a_crash_left_in_the_log_goes_with_the_history` in `crates/qgate/tests/node/moves.rs` was seen to fail without the fix. The finder's script passes, with a short chain and a long one.

## Cost
If the node is killed in place of the stop, or the history was moved before the first run, the command refuses once more, with the same advice.

## Attempts
Only looking at the log too would have refused the move for ever, since no advice could take one cell's records out of it.
