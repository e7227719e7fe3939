# 2943: an heir resets a station without counting its writes

## Found by
A model that compared `keep` with `reset` in the simulator, before the release.

## How it showed
A station without TCP timestamps sent 20 writes into a paused holder. With `reset`, that node took all 20 when it woke.
With `keep` it took the 10 that the station's window had let out. The rest reached the heir, which reset the station. They never ran, and nothing told of them. Of 300 writes, 290 went that way.

## Cause
`Stations::close` counted no unread write on a connection that is unproved. We believed that the heir can't know which of them the former holder will log.
It can. That holder's records all precede the heir's own, and what it proposes later only becomes a note.

## Fix
Before it resets, the heir reads the connection. It logs each write that the log lacks as `address_moved`.
What a former holder leaves unread was never acknowledged, so its station's TCP still has it.

## Test
`the_writes_that_an_heir_has_had_are_logged_or_counted_though_it_resets_their_station` was an expected failure. It now compares the chain with all that arrived.

## Attempts
- Only counting them failed `Accounted` in 26 of 3,000 seeds, since a write then had both a count and a note. A record also tells an auditor more.
- Reading the logged writes again failed `TrueReceipts` in 13 seeds. The heir had ended them in silence, though their station had the former holder's answer. It now passes over them.
