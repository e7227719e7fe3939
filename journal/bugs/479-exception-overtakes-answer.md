# 479: a dropped write's exception overtakes the answer ahead of it

## Found by
A model that was asked to break the last fixes, on real nodes. It is older than those, and was not tried on release 0.3.0.

## How it showed
With `on_drop = "exception"` and no fault, a station with id 0 sent a slow write and a second behind it. It got the second's exception and then the first's echo, so by their order both were wrong.

## Cause
This is from reading. A refusal is sent at once, whatever is still open ahead of it under the same id.

## Fix
Any reply waits for those ahead of it under its id, by [the rule for one id](../one-id.md). That also keeps a write's answer from passing an earlier poll's.

## Test
The case `exception_overtakes_answer`, and `under_one_id_a_reply_waits_for_those_ahead_of_it`.

## Cost
None.
