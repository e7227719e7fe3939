# 350: a command that a station's TCP kept back ran after a stalled link

## Found by
A model that read the fix of [bug 321](321-dozing-station-that-reconnects.md), which had caused it.

## How it showed
A station's uplink stalled for over a second, on a link with a round trip of 60 ms. The station gave up on a poll and then on a write. When the link delivered, the write ran, in five runs of six.

## Cause
By Nagle's rule, the station's TCP kept the write back until the poll was acknowledged. So the late answers to the probes showed no missing byte, and the node ended its doubt
while that acknowledgement was still on its way.

## Fix
Late answers end a doubt only if one of them has followed the acknowledgement of all that came during it. Otherwise the usual proof goes on.

## Test
`stalled_link_releases_abandoned` in `tools/faults/cases` was seen to fail before the fix and to pass after it. `qgate-backlog` has a unit test of the rule.

## Cost
A station that sends in the last 150 ms of the first sleep after a steady spell stays in doubt for one or two more sleeps, and loses its writes meanwhile.

## Attempts
The first draft acknowledged the bytes and waited 20 ms for more. That guesses at the round trip, and the case's is three times as long, so we dropped it.
On a link with a delay of 15 ms or less, the write came before the node had looked at the answers, and the fault didn't show.
