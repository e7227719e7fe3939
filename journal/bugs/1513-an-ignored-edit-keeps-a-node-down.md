# 1513: an ignored edit keeps a node down

## Found by
A model that had written none of the product.

## How it showed
A node that ran a revision exited at its next start, for a mistake in the plant file that it was said to ignore.

## Cause
It checked that whole file in order to find its key folder.

## Fix
If the file has a mistake, the node reads only its line `keys`. It reports the mistake if it then finds no revision.

## Test
`a_mistake_in_a_file_that_the_node_ignores_does_not_keep_it_down`, in `crates/qgate/tests/node/restarts.rs`, was seen to fail on the program of 0.5.0, and to pass with the fix.

## Cost
None.
