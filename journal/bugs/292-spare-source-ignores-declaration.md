# 292: A node that copies from its second peer ignores declare-lost

## Found by
A model that was asked to break the fixes.

## How it showed
A new disk copied from a leader that had records which the third node lacked, and the leader died. `declare-lost` succeeded, but the cell took no write
until the new node was restarted. The second fix of bug 119 had caused this.

## Cause
The node waited for the lost node's last records at its other peer, and only the lost node's return made it ask again.

## Fix
It asks again as soon as a round can succeed, which is also once that node has been declared lost.

## Test
`node_that_waits_for_records_of_its_lost_source_heeds_a_declaration`, in the simulator's `moves.rs`. It was seen to fail without the fix, and to pass with it.

## Cost
None.

## Attempts
None failed.
