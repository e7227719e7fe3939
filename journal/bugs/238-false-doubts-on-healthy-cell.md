# 238: writes to a slow controller were logged as in doubt, and then amended

## Found by
A model that tested 373e9f8.

## How it showed
All 60 writes were confirmed, yet the metric, `status` and the feed reported them as in doubt.

## Cause
A write whose acknowledgement is delayed past its cutoff gets a hold, and the end of any hold logged a doubt. On one machine a hold ends at once, and elsewhere after `transit_max_ms`.

## Fix
A node takes no doubt, its own or a peer's, about a write that one of its connections still carries.

## Test
The simulator's `write_that_a_sound_connection_still_carries_is_not_called_in_doubt` fails without the fix and passes with it. So does the script that found it.

## Cost
A write in a stalled path stayed `pending` until its connection ended, which was [bug 313](313-cut-keeps-write-pending.md).

## Attempts
None failed.
