# A gateway's heartbeat kept a line shut after a change of leader

## Found by
A model that was asked to break the first fixes.

## How it showed
The heartbeat had the unit's id among its bytes, and the new leader sent nothing after its first probe.

## Cause
Any bytes with that id restarted the silence that follows a withheld reply.

## Fix
Only a whole frame restarts it. Other bytes with the id may be a damaged reply, and prolong it by at most one timeout.

## Test
`a_heartbeat_that_has_the_unit_s_id_does_not_keep_a_new_leader_silent`.

## Cost
With such a heartbeat the silence lasts two timeouts.

## Attempts
None failed.
