# 431: a floating address leaves a running node, and the resends of its writes run again

## Found by
A model that had written none of the product, on real nodes.

## How it showed
A follower held a floating address, and lost its cable to the controllers under a slow write. The address moved, the station was reset, and its resend ran again, in 3 of 3 tries.

## Cause
Only a lost peer, a pause or a change of leader made a node list its writes as owed. None of those had happened.

## Fix
A node that loses a floating address ends the committed writes that came by it, and lists them as owed at once, since a resend can come before the answer.

## Test
The simulator's `resend_is_not_run_after_a_floating_address_has_left_a_running_node` fails without the fix and passes with it. So does the finder's script.

## Cost
A station that reuses its ids can't repeat that command for up to 10 s, as after a lost node.

## Attempts
The first one worked.
