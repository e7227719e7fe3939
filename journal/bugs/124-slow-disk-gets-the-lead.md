# 124: a slow disk causes a failed election every second

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
The disk of the first node in succession took 70 ms for each flush. Once that node had lost the lead, the cell held an election every second, and the other nodes' stations lost about 0.5% of their writes.

## Cause
A disk counted as slow only after a flush of four deadlines, while a candidate has two fifths of one to flush its vote. A node between the two was handed the lead, and lost the election. That was held against it for a second.

## Fix
A node is *sluggish* for 2 s after two flushes in one second that each took longer than an election allows. Each further such flush renews that. It keeps a lead that it has, but gets one only for a reason of necessity,
and then only if the other follower won't do. An idle disk gives no such evidence, so each election that it loses counts for twice as long as the last, up to a minute.

## Test
The simulator's `the_lead_stays_away_from_a_disk_that_is_too_slow_for_an_election_until_it_recovers`, and `each_further_election_that_a_disk_loses_counts_against_it_for_twice_as_long`.

## Cost
The lead returns to a recovered disk 2 s later. A status has one more value of fitness, in protocol 4.

## Attempts
The test first passed without the fix. Its stalls followed each other with no gap, and so made one long stall, which was always noticed.
