# 2943: an heir resets a station without counting its writes

It is open, and needs `on_failover = "keep"`.

## Found by
A model that compared `keep` with `reset` in the simulator, before the release.

## How it showed
A station without TCP timestamps sent 20 writes into a paused holder. With `reset`, that node took all 20 when it woke.
With `keep` it took the 10 that the station's window had let out. The rest reached the heir, which reset the station. They never ran, and nothing tells of them. Of 300 writes, 290 went that way.

## Cause
`Stations::close` counts no unread write on a connection that is unproved. By reading, it counts none on an abandoned one either.
`Accounted` asks only for the writes that a node has taken from its socket, so no seed shows this.

## Why it is open
The heir can't know which of those writes the former holder will log, so counting them all would count some twice. A note that says "at most so many" may be the way.

## Test
`the_writes_that_an_heir_has_had_are_logged_or_counted_though_it_resets_their_station` is expected to fail.
