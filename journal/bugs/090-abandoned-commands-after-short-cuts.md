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
Fixed for a cut of 300 ms or more between the two machines. The node probes each station's machine every 75 ms. If that goes unseen, its writes are dropped until its TCP has shown that it holds nothing back.
The same happens if the probed connection answers but some of its bytes keep missing, and to a write whose FIN has overtaken it.
A shorter cut is still open, and so is one of under 3 s that spares another of that machine's connections. [The design](../backlogs.md) has the rule, and the proof that no rule can be complete.

## Test
`short_cut_runs_abandoned`, `lost_segment_runs_abandoned` and `close_overtakes_abandoned` in `tools/faults/cases` were seen to fail before the fix and to pass after it. The rules have unit tests in `qgate-backlog`.
`one_connection_cut_runs_abandoned` is expected to fail.

## Cost
Each event loop sends each station's machine 13 small segments a second. A machine that was out of reach loses its writes for 300 ms more, and a small stack may lose one write.
A command that a cut of over 300 ms held up is now dropped even if its station still waits for it.

## Attempts
This file used to argue that Linux's one keepalive a second sets the limit. That holds only for the kernel's own probes. The argument that some cut always escapes was right.
A write with a FIN right behind it looks abandoned, but `nc` and any client that closes without waiting look the same.
