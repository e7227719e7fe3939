# 201: a resend runs again after its node has caught up from history

## Found by
A model that tested commit 373e9f8 on real processes, and had written none of it.

## How it showed
A leader was killed under a write, and came back after 22 s. The station's resend to that node was carried out a second time.

## Cause
Installing history cuts the log, and the node then forgot every lost write beyond the cut that had no answer. The simulator led to the same cause in [bug 262](262-copied-history-forgets-lost-writes.md).

## Fix
The fix of bug 262 still forgot a write that the history showed to be over. But a write that was forwarded and never answered is over too. Installing history now forgets none.

## Test
`resend_is_known_to_a_node_that_has_caught_up_from_history` in the simulator's `retries.rs` failed with only that first fix, and passes now.

## Cost
If a write was dropped in history that the node copied, and the node had listed it before, its resend can get silence for up to a minute.

## Attempts
None failed.
