# 1383: a damaged or hung archive stops the feed, even for other cells

## Found by
A model that had written none of the product, on real nodes.

## How it showed
One bad bit in an offloaded segment kept a new feed from ever sending that cell's writes. A bucket that didn't answer kept it from sending those of any cell.

## Cause
Damage was taken for an error that another node wouldn't have, but all read the same archive. A round merges all cells by time, so it waits for the slowest.

## Fix
A node takes a feed past damaged blocks of the archive, and sends a gap that names them.
A round's own request stops at the archive. Each cell that needs it is then read alone, by a search that goes on between rounds, and for which a round waits at most 3 s of silence.

## Test
`damage_in_the_archive_is_a_gap_and_the_feed_goes_on_behind_it` and `no_round_waits_for_an_archive_that_hangs_and_nothing_of_it_is_skipped` in `tests/audit/feed.rs`.

## Cost
While an archive hangs, the other cells' lines come every 4 s. The lines of a cell that reads the archive aren't merged by time with the others. A cold object still holds its cell up until it is restored.

## Attempts
A time limit on the node would have turned each slow moment of the archive into a gap for good.
The first version lost the whole rest of a damaged segment, since each later block looked back through the damage for passed connections.
