# 213: searches read a halted node's abandoned chain

## Found by
A model that had written none of the product, on commit 373e9f8.

## How it showed
After an accepted loss, a lost disk came back and its node halted. Searches, exports and the feed then lacked every write since the loss, and exited with 0.

## Cause
A reader was owed only a length, which the abandoned chain had. Its peers had reported the fork as damage, so the longest copy came first.

## Fix
A node's status gives the start of its last committed hash, and a reader is owed the quorum's. A copy with another hash at that length is refused, even if it is the only one asked.
Among copies that aren't fit, those with a quorum come first, and a halted one last.

## Test
`an_abandoned_chain_is_never_read_in_place_of_the_cells` in `tests/audit/abandoned.rs`, which fails without the check of the hash.

## Cost
A node looks up one hash for each search of a cell. `/audit/log` on a halted node is refused. Its folder can still be searched.

## Attempts
Ranking alone would read the wrong chain whenever the sound nodes failed to answer. Leaving out every node without a quorum would give up sound copies.
