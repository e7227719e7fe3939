# 410: a planned stop drops a prompt controller's writes

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
A cell with a source address had devices that are slow to poll. At a planned stop, a prompt controller lost its writes for 1.25 s. This came with the second fix of bug 359.

## Cause
A slow poll also starts the wind-down, which stops no polls. And a controller counts as slow until it has answered 16 writes.

## Fix
It is fixed in part. The wind-down waits for no poll that was sent after the stop began, since it makes no lull in those.
While it waits for a slow write, or for a very slow poll from before the stop, it still drops the writes of a prompt controller that has answered fewer than 16.
Since the fix of bug 465 it does so too for one whose last write took 150 ms or more. Another model showed that on real nodes.

## Test
`a_planned_stop_drops_no_write_for_slow_polls_that_leave_no_lull`, in the simulator's `addresses.rs`, fails without the fix. The finder's script passes.
`a_planned_stop_drops_no_write_of_a_prompt_controller_while_it_waits_for_a_slow_one` shows what is left, and is expected to fail.

## Cost
If slow polls leave no lull, the handover cuts them off after 1.25 s instead of 2.5 s.

## Attempts
We did not let only a slow write start the wind-down. While an old poll kept the lead here, a new slow write could then begin just before the handover.
The first fix also spared every controller whose last write had been quick. That caused bug 461, and was undone.
