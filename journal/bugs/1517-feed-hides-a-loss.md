# 1517: the feed sends no gap for records that were lost before it read them

## Found by
A model that had written none of the product, on real nodes.

## How it showed
Three writes were confirmed, and the second was lost while the feed was down. With `--only writes` it sent the other two, and nothing else.

## Cause
A gap came only if the feed's own place had gone from the chain.

## Fix
Each note of an accepted loss is also a gap, under any filter.

## Test
`an_accepted_loss_is_a_gap_under_any_filter` in `tests/audit/feed.rs`.

## Cost
A loss may give several gaps, since several nodes may note it.

## Attempts
Only this one was tried.
