# 90: commands that a station gave up on run after a short cut

## Found by
It was a documented limit of commit 49e09ef. A model that had written none of the product showed it.

## How it showed
A station's cable was cut for 2 s. It sent "set 100", gave up and closed its connection, and another station's "set 200"
was confirmed. After the cut the old command ran, and was logged as prompt.

## Cause
The station's TCP keeps what it couldn't deliver, and sends it again when the cut has healed. Nothing in a segment says when its bytes were first sent.

## Fix
A write runs only if its connection proves it younger than four fifths of `station_timeout_ms`. [The design](../a-write-proves-its-age.md) has the rule.

What is left is an assumption: a station waits for as long as is stated. These two histories bring the node the same packets at the same times:

1. A station with a timeout of 100 ms sends just after it has answered a probe. The network keeps the write until just before the next probe, and the station has given up.
2. It sends at that later moment, and waits.

## Test
`stated_timeout_stops_abandoned` fails on 0.6.0, and passes now. `short_cut_runs_abandoned`, `lost_segment_runs_abandoned`, `close_overtakes_abandoned` and `one_connection_cut_runs_abandoned` still pass.
`brief_cut_runs_abandoned` has a station that gives up after 100 ms without saying so, and shows the assumption.

## Cost
See the design. A command that a cut of over 400 ms held up is dropped even if its station still waits for it, unless the plant file says how long that is.

## Attempts
Until 0.6.0 the node watched each machine for a cut of 300 ms, and excused every station that it couldn't watch. [That design](../backlogs.md) ended in bugs 1804, 1805, 1808 and 1809.
A limit of 190 ms, below Linux's first repeat, ended the case with no setting, and lost 22 of 1,200 writes on a link that loses 1% of packets. No limit can both pass and stop that repeat.
A write with a FIN right behind it looks abandoned, but `nc` and any client that closes without waiting look the same.
