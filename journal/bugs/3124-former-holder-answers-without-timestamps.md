# 3124: a former holder answers a station that has no timestamps

## Found by
The simulator's `--keep` seeds 950029032 and 950039115, before the release.

## How it showed
A paused holder woke, and sent a reply that its heir didn't have. The station took it, since only timestamps tell the two nodes apart. The heir's kernel then discarded all its segments, and nothing was served for 2.5 s.
Two replies of different lengths could also have garbled a header.

## Cause
The design says that a holder which may have been replaced sends nothing new. That had been left to the timestamps.

## Fix
Such a station gets no new reply until its node has had a quorum, one leader and no pause for a whole deadline. A reply that was noted before is the heir's too. Only one that lies in a stalled link, along with its note, can still differ.

## Test
`a_holder_that_is_cut_from_its_peers_gives_a_station_without_timestamps_no_new_reply`.

## Cost
After an election or a pause of its node, such a station's replies wait for up to a deadline. On a node that is alone they wait for 250 ms and a probe.
