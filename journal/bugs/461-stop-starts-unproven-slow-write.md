# 461: a planned stop starts a slow write just before its handover, and cuts it off

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
In a cell with a source address, one controller's slow writes kept the leaving leader waiting. Another took a write of 0.9 s after 1.9 s, and the handover cut it off. Its retries got silence for a minute, and then it ran again.

## Cause
The first fix of bug 410 let a controller take writes during the wind-down unless its last one had been slow. One quick write, or none, says little about the next.

## Fix
That part of the fix is undone. The wind-down again refuses every controller that hasn't shown itself to be quick.

## Test
`a_planned_stop_starts_no_late_write_on_a_controller_that_may_be_slow`, in the simulator's `addresses.rs`, fails without the fix. The finder's script passes.

## Cost
Part of bug 410 is open again. A dropped write is better than one that runs twice.

## Attempts
None failed.
