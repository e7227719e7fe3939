# 1372: wrong times and numbers

## Found by
A model that had written none of the code, on real nodes of 0.5.0.

## How it showed
`TZ=AST4ADT` counted as UTC, a scale of 1e-10 showed 0, a link meant another time in another zone, and a download had newer values than its page.

## Cause
The library falls back to UTC. Decimals were cut at nine. Links had no zone, and each download asked again.

## Fix
A local time is refused if `TZ` can't be read. The nine decimals follow the leading zeros. Links name their zone. A state's CSV comes with its table, and a search's ends where its page does.

## Test
`a_local_time_is_refused_in_a_zone_that_cant_be_read`, `a_tiny_scale_keeps_its_digits` and `lots.mjs`.

## The rest
[Bug 1264](1264-writes-dated-early-in-a-stop.md) was the date of a moved write. A download of events had no upper bound, since that left out `genesis`, which has no time. That record now counts as earlier than every time, and `lots.mjs` checks both.
