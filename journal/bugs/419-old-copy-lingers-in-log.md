# 419: `move`'s cure for a contradicted copy fails if that node had crashed

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
The history was moved away as advised, and the check passed. A sound node left, and the returning one halted.

## Cause
The abandoned records were also in the node's log, and `end_of_copy` looks only at the history.

## Fix
None yet. It should look at both.

## Test
None yet.

## Cost
None.

## Attempts
None has been made. The cause is from the finder's reading of the code.
