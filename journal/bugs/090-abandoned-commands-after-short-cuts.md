# 90: commands that a station gave up on run after a cut of under 3 s

## Found by
It was a documented limit of commit 49e09ef. A model that had written none of the product showed it.

## How it showed
A station's cable was cut for 2 s. It sent "set 100", gave up and closed its connection, and another station's "set 200"
was confirmed. After the cut the old command ran, and was logged as prompt.

## Cause
The station's TCP keeps what it couldn't deliver, and sends it again when the cut has healed. The node learns of a cut
only from probes that go unanswered, and Linux sends at most one a second.

## Fix
None yet, and no fix can be complete. Take a cut that begins after one probe's answer and ends before the next probe. In
one run the station sends a command into the cut, and repeats it afterwards. In another it is idle, and sends the
command afterwards for the first time. The node receives the same bytes at the same moment in both: a repeat has the
same sequence number, and its TCP timestamp is that of the repeat. A node that forwards the second must forward the
first.
The window can be narrowed, and that has not been built. A write on a connection that has missed one probe could be
refused, which would catch cuts from about 1.3 s on. Each lost probe or answer would then cost a write.

## Test
`short_cut_runs_abandoned` in `tools/faults/cases` is expected to fail.

## Cost
None.

## Attempts
A write with a FIN right behind it looks abandoned, and the station in the report did close. But `nc`, and any client
that sends and closes without waiting, look the same, and a station that keeps its connection open would still get
through.
