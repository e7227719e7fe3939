# A unit without ids that ignored the probe had all its polls withheld

## Found by
A model that was asked to break the first fixes.

## How it showed
The unit answered each poll of one register, and none was passed on in 30 s.

## Cause
A lost probe may be owed a reply that looks like the poll's. Once silence had cleared that debt, the line probed again and renewed it.

## Fix
After a poll has lost its reply to a failed probe, the line probes only for a waiting write. It first waits one timeout, and twice as long after each further loss, up to 32.

## Test
`a_unit_that_ignores_the_probe_serves_a_station_that_polls_it_only_now_and_then`.

## Cost
The first two polls after a takeover are still lost.

## Attempts
I first had the line repeat the station's poll as its probe. The chaos test refused that, since no request may reach the device twice.
