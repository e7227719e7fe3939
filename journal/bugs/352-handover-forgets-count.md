# 352: A connection that is handed over forgets that it counts its ids

## Found by
A model that had written none of the product, as it read the code of commit 29b0813.

## How it showed
After a planned move of a floating address, the next request passed for that of a station without ids. The following 255 lost the trust that a long run of ids earns a resend.

## Cause
The description of an idle connection lacked its last id and the length of its run.

## Fix
It has both. What is known of repeated ids needn't move, since it concerns only open requests, and such a connection has none.

## Test
`a_connection_that_is_handed_over_keeps_what_its_ids_have_shown_and_its_framing` fails without the fix and passes with it. It was not shown on real processes.

## Cost
Up to nine bytes for each connection that is handed over.

## Attempts
The first one worked.
