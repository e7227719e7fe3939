# 4012: Past capacity, stale polls crowded the writes out

## Found by
A model that overloaded a hall on real processes.

## How it showed
Stations sent four polls for each write, and never waited for an answer. Offered 100,000 writes a second, 0.7.0 delivered 7,000 to 13,000, where it had managed 49,000. Meanwhile it answered some 200,000 polls a second that were over 500 ms old.

## Cause
A full loop defers polls, which slows a station that waits for them. One that doesn't wait just had more deferred. Refusing its polls beyond 64 kept its socket read, but left those 64 ahead of each write, which waits for its connection's earlier polls.

## Fix
A connection that reaches 64 open polls on a pressed loop loses those that are deferred. Until the loop is at ease again, its further polls go on at once or are refused. A station that waits never has so many open, and loses none.

These are the writes delivered in a second by the simulator's slow nodes, which take 8,000 at best. Each run had one seed.

| offered | 5,000 | 8,000 | 12,000 | 20,000 |
| --- | --- | --- | --- | --- |
| Before | 5,035 | 4,201 | 1,601 | 831 |
| Give up the deferred polls at 64, and no more | | | 3,808 | 2,415 |
| Also at each later read | | | 4,372 | 2,256 |
| Also whenever a write is behind them | | | 4,784 | 3,045 |
| Refuse further ones only while reads are late | 5,035 | 4,714 | 6,874 | 6,761 |
| That, and give them up at each read | 5,035 | 7,104 | 6,874 | 6,761 |
| **Refuse further ones if the turn has no room** | 5,035 | 7,093 | 6,874 | 6,275 |

I expected that it would be enough to get the stale polls out of the way. But fresh ones took their place, and the loop stayed as late. The last two rows are about equal. The last is the simpler, and answers more polls: 628 against 401 at 8,000, and 622 against none at 40,000.
In those runs a connection kept its mark for good. It now loses it once the loop is at ease, so that one burst doesn't mark a station for life.

Giving a poll up at its station's timeout was not tried again. The gate often doesn't know that timeout, and a patient station that waits would lose polls by it. A bound of 16 misjudged stations with a window of 32 in a prototype.

## Test
`stale_polls_crowd_no_writes_out` and `stations_that_wait_lose_no_poll_even_with_three_times_the_usual_window`, in the simulator.

## Cost
A station with a window of 64 or more is taken for one that doesn't wait. The Modbus messaging guide allows 16.

## What is left
Where every seventh station had a window of 48 polls, 2.5% of all writes were lost, and 1,098 polls that had a write of their own connection behind them (bug 501). The rule doesn't act there, and refuses none.
The fix is not yet shown on real processes. At a load of 70 to 160 on 32 cores, the case failed with it and without it, and neither build delivered over 750 writes a second on any rung.
