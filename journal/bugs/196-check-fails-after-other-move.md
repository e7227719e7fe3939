# 196: A reload fails after another cell has moved

## Found by
A model that had written none of the product, as it tried the fixes for operators.

## How it showed
After a cell moved, `qgate init --check` failed on a node that had no part in it. The unit runs that before a reload.
This was a regression.

## Cause
`init --check` took in the running nodes' rosters, and judged the older plant file of this node by them. A device that
had passed to another cell would have done the same, and so would two silent nodes if the key folder had no roster.

## Fix
A check passes if the key folder's own roster accepts the file. It asks the nodes only if that roster objects, or if the
file passes a device on. The node judges its own cells as it reloads, by all that it knows.

## Test
`files_from_before_a_move_still_pass_the_check_of_a_reload`, in `crates/qgate/tests/node/moves.rs`. It was seen to fail
without the fix, and to pass with it.

## Cost
Only `init` itself notices that a key folder is an old copy. A reload no longer waits 1.5 s for a silent node.

## Attempts
Judging only the cells of one node would need the node's name, which the released unit doesn't pass.
