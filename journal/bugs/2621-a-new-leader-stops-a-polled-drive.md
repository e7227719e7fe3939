# 2621: with `watchdog_ms`, a new leader stopped a drive whose commander was polling

## Found by
A model that tested [the setting](../watchdog-by-address.md) through failovers. No release has this fault.

## How it showed
A commander started its drive and then only polled. The leader was killed, and the commander connected again. Four seconds later the gate refused its polls, and the drive got nothing for 1.4 s, against a watchdog of 1 s. So it went for a commander that connects for each request.

## Cause
A new leader learnt of the commander only from a write, or from a connection that had written.

## Fix
If `commanded_by` comes to one host, that host is the commander from the start.
With several, a standby's polls must not stand in for a lost commander's, so the gate still errs towards stopping the drive. The manual says so. Reading the last commander from the chain would end that too, and wasn't built.

## Test
`new_leader_stops_a_polled_drive`, which fails without the fix. `second_host_feeds_a_watchdog` now lists two hosts, so that it still needs the nodes' word.
