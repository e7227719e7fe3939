# 323: A busy device is logged as `controller_silent`

## Found by
A model that had written none of the product, as it tried the last fixes at the gate.

## How it showed
With no fault, 12 of 15 drops had that reason, and `status` advised checking the link. The device answered polls at once, and took 100 ms for a write.
The fix of bug 99 had caused this.

## Cause
Silence is judged by the usual time for an answer, which the polls keep short. Linux delays its acknowledgement of the slow write by about 40 ms.

## Fix
A write is judged by the longest time that the device has lately taken for a write, and a read by that for a read. Until it has answered a write, it gets the 500 ms that TCP allows.

## Test
The simulator's `drop_behind_a_slow_write_is_put_down_to_a_busy_controller_though_its_polls_are_quick` fails without the fix and passes with it.

## Cost
If a link stalls under a leader's very first write to a controller, the drops behind it are logged as `controller_busy` or `held`.
A device whose writes are mostly quick can still be called silent on a rare slow one that it doesn't acknowledge, which looks just like a stall.

## Attempts
The first one worked.
