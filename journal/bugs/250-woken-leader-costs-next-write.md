# 250: a leader that woke without its source address cost the next write

## Found by
A model that restored a check which `leader_that_wakes_as_its_lease_lapses_overtakes_no_write` had lost.

## How it showed
In the simulator, a leader with a source address was paused for 21 to 40 ms. Its own write ended in doubt, and its
successor's first write to that controller was dropped as `held`. A longer pause cost less.

## Cause
The leader woke in a later term, and sent its write before it had heard that the address had moved. The successor had
already ended that connection, so no answer came, and the hold lasted until both writes had expired.

## Fix
A node whose term is over drops the queued writes that need the source address, unless it named its successor and still
has the address. No other successor waits for it. The outcome ends the hold at once.

## Test
That test, and `leader_that_wakes_without_its_source_address_costs_no_later_write`. Without the fix, the second write
was lost in 16 of the first test's 80 pauses, and in most of those from 21 to 39 ms.

## Cost
A leader that wakes during the election of its successor, within about a millisecond, now drops writes that it could
have finished.

## Attempts
The successor first said in its status that it had claimed the address. That came a round trip after the news of its
term, and a quarter to a half of the runs still lost the write.
