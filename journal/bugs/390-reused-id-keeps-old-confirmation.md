# 390: After a cut, a station with an id for each message has a dropped write confirmed

## Found by
A model that had written none of the product, as it tried the fix of bug 371 on real nodes.

## How it showed
A station polled under id 1 and wrote under id 2. A cut of 0.6 s caught a write's confirmation. The gate dropped the next write as late, and the old confirmation passed for its own, in 5 of 5 tries.

## Cause
The reset of bug 371 spared any connection whose newest id differed from the one before.

## Fix
It goes by the same evidence as the rule for late answers: one of the last two requests had an id that was among the 16 before it.

## Test
`a_station_with_an_id_for_each_message_lacks_ids_unlike_one_that_counts` fails without the fix and passes with it. So does the finder's script.

## Cost
Such a station has to connect again after a cut that caught a reply, so [bug 396](396-reset-lets-retry-run.md) now applies to it too.

## Attempts
The first one worked.
