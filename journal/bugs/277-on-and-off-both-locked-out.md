# 277: after two losses, neither of a station's two commands gets through

## Found by
A model that was asked to break the fix of bug 91, on real processes.

## How it showed
A station with one id lost an "on" with a follower, went on, and then lost an "off" with the leader. Both commands then got silence for a minute.

## Cause
Only the old leader knew that the first command had been replaced.

## Fix
A lost write also counts as replaced if a later loss has left other bytes under its id.

## Test
`command_under_a_constant_id_stays_replaced_when_the_next_is_lost_with_the_leader` in the simulator's `retries.rs`, which was not run on the old code. The first script was seen to pass.

## Cost
If both commands were under way on one lost node, both still get silence for 10 s, since either repeat may be a retry.

## Attempts
None failed.
