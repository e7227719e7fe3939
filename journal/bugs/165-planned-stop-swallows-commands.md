# After a planned stop, new commands were dropped as duplicates

## Found by
A model that was asked to break the first fixes.

## How it showed
A station with one id for its command went to another node, and got silence for its next commands.

## Cause
The report of a node's last replies waited for the next packet, and the node left before that.

## Fix
A node that stops sends each peer a last packet.

## Test
`a_stop_by_plan_leaves_no_confirmed_command_to_pass_for_the_original_of_a_resend`.

## Cost
None.

## Attempts
None failed.
