# 476: a source address doesn't shorten a hold after all three nodes restart

## Found by
A model that checked every promise on real nodes after the last fixes. Release 0.3.0 has it too.

## How it showed
After a power cut of all three nodes under load, controllers with an unresolved write had their writes dropped as `held` for a second. The manual promises a few milliseconds with a source address. Nothing was lost or out of order.

## Cause
A node that restarts can't know which port its last process used, since that may have run another release or plant file. So its handshake proves nothing about an older write's connection.

## Fix
None. It is open.

## Test
The simulator's `a_source_address_ends_a_hold_after_all_three_nodes_have_restarted` is marked as expected to fail. It passes if only the leader loses power.

## Cost
None.

## Attempts
None was made. A fix needs the port on disk, and a mistake in it would let an old write pass a new one.
