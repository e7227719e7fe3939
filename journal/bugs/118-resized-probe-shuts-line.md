# One unanswered poll shut a serial line for 9 s

## Found by
A model that tested 49e09ef.

## How it showed
A poll of an absent unit stopped all writes, because the healthy unit ignored the probe in its larger size.

## Cause
The resized probe went to the healthy unit, eight times.

## Fix
Only the unit that owes a reply is probed, and only once. See [Replies without ids](../replies-without-ids.md).

## Test
`a_poll_of_an_absent_unit_costs_two_timeouts_even_if_only_the_usual_probe_is_answered`, in `device-io/tests/line/model/late_replies.rs`.

## Cost
The first poll of an absent unit still takes the line for two timeouts.

## Attempts
None failed.
