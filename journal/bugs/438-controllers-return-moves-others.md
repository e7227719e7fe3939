# 438: one controller's return moves the lead and the other controllers' addresses

## Found by
A model that had written none of the product, on real nodes.

## How it showed
One controller's cable was pulled for 0.3 to 4 s. As it came back, the lead and all of the cell's floating addresses moved, in 3 of 8 outages. That reset another controller's station under its write.
With a source address, a slow write in flight also lost its answer. It is the same in 0.3.0.

## Cause
The followers try to connect while their leader can't, and one of them may be the first to succeed. The lead then moves.
A node that lost the lead over one controller took itself for cut off from all, since it could not yet know of the others.

## Fix
It is fixed in part. A node that led on for a deadline after the failure has had time to find the others, so it gives up only the addresses of controllers that it has failed to reach.
The lead can still move, and with it the source address.

## Test
`a_controllers_return_moves_no_address_of_another`, in the simulator's `addresses.rs`, fails without the fix. The finder's script passes, with no reset in 16 outages.
`a_controllers_return_cuts_off_no_slow_write_of_another` shows what is left, and is expected to fail.

## Cost
None is known. A controller that returns within a deadline of being missed can still move every address.

## Attempts
None was made at the move of the lead. The leader would have to fail once more after a follower's trial had passed. That would delay every failover from a real cut.
Putting the move off for slow writes would keep a cut controller out for as long as another was busy.
