# 411: a planned stop starts queued slow writes, and cuts off the last

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
In a cell with a source address, the leaving leader sent queued writes until its 2.5 s were over. The last one ran, was logged `in_doubt`, and its retries got silence.

## Cause
The wind-down of bug 359 refused only new writes. Queued ones were started until the node exited, with or without a source address.

## Fix
A node that is leaving drops a slow controller's queue as `leader_lost` once the next write might not be answered within the 2.5 s. It expects that write to take a quarter longer than the last.

## Test
`a_planned_stop_starts_no_queued_write_that_it_would_cut_off`, in the simulator's `addresses.rs`, fails without the fix. The finder's script passes.

## Cost
Without a source address, a write that would have ended between 2.5 and 3 s is now dropped. A write that takes much longer than the one before can still be cut off.

## Attempts
The first version dropped the queue as soon as the wind-down began. The fault case of bug 72 showed that this cuts short a recipe that has time to finish.
