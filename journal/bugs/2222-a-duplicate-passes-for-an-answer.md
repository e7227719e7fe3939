# 2222: a duplicate of an old acknowledgement passes for a probe's answer

## Found by
A model that ran the finder's script for [bug 1322](1322-abandoned-command-passes-the-probes.md) again. 0.6.0 passes it.

## How it showed
A station's cable stalled under a write. After 0.2 s the network delivered one copy of an earlier acknowledgement. The write ran when it was 0.55 s old, past the station's timeout, and after another station's newer one.

## Cause
[The proof of age](../a-write-proves-its-age.md) counts each segment without data as the answer to the oldest probe that is owed one. So one duplicate dates the proof to a probe that left during the stall.

## Fix
The kernel counts a segment whose numbers or timestamp are outdated, but doesn't note its time. So a probe now counts as answered only if a dated segment has come since it left.

## Test
`a_duplicate_of_an_old_acknowledgement_hides_no_stall` was an expected failure. Its duplicate now leaves the kernel's time alone, as a real one does. The finder's script failed on real sockets, and passes with stalls of 0.43 and 0.55 s.

## What remains
A copy of the station's very last segment is not outdated, so it passes for one probe's answer and makes the proof up to one interval too young. That is an assumption, since a station without DSACK and timestamps answers a probe with those same bytes.

## Attempts
0.6.0 counted the kernel's reports of DSACK. Bringing that back would help only with stacks that send them, and not against a copy of such a report. It wasn't built.
