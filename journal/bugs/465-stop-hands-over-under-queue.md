# 465: a planned stop hands over under the queue of a controller with a long deadline

## Found by
A model that was asked to break the latest fixes, on real nodes. It is the same in 0.3.0.

## How it showed
A cell had a source address and a deadline of 3 s, and its controller took 0.8 s for a write. The leader was stopped with four writes queued. The last ran and got no answer.

## Cause
Each answer came within half a deadline of its sending, so the controller counted as quick and the lead moved at once. The successor took the address when the writes expired, just after the last had started.

## Fix
A controller also counts as slow if its last write took 150 ms from its arrival.

## Test
`a_planned_stop_waits_for_long_writes_though_each_is_well_within_the_deadline`, in the simulator's `addresses.rs`, fails without the fix. The finder's script passes.

## Cost
If such a controller is never idle, a stop drops its new writes after 1.25 s, as it does for other slow ones.

## Attempts
None failed.
