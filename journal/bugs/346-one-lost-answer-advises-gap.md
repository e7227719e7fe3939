# 346: one lost answer made `status` advise `gap_ms`

## Found by
A model that had written none of the product, as it looked into [bug 336](336-device-closes-on-the-probe.md).

## How it showed
A busy device lost one answer, and `status` advised `gap_ms = 100`, which would have held it to ten requests a second.

## Cause
Any silence was put down to the moment of sending, however often the device had answered at such a moment. The same went for `max_in_flight` and `settle_ms`.

## Fix
A circumstance in which the device has answered is blamed only for a second silence within 30 s.

## Test
`one_lost_answer_is_not_put_down_to_a_pace_that_has_worked`, in `device-io/tests/line/model/ignored.rs`, fails without the fix and passes with it.

## Cost
A device that needs such a setting less often than every 30 s is told only of `timeout_ms`.

## Attempts
None failed.
