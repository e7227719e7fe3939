# 4399: the answer to a distant station's probe lies unseen

## Found by
The unit test `a_proof_leaves_a_near_station_three_fifths_of_its_timeout`, which failed at a round trip of 30 ms once the fixes of 4015 and 4037 were joined.

## Cause
After a probe, the node looks when the answer is due, or after 25 ms if that is sooner. That early look forgot when the answer was due, so the next came 25 ms later. The proof was then older than 4037 allows.

## Fix
Every look before the answer is due plans the next for that time at the latest.

## What it costs
At most one more look for each probe of a station that is over 25 ms away.
