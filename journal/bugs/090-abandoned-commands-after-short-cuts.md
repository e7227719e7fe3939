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
Fixed for a cut of 300 ms or more. The node probes each station's connections every 75 ms. If one goes unseen, its writes are dropped until its TCP has shown that it holds nothing back.
The same happens if a connection answers but some of its bytes keep missing, and to a write whose FIN has overtaken it.
A shorter cut is still open. So is one of under 3 s that spares some connections of a machine with over eight. [The design](../backlogs.md) has the rule, and the proof that no rule can be complete.

## Test
`short_cut_runs_abandoned`, `lost_segment_runs_abandoned`, `close_overtakes_abandoned` and `one_connection_cut_runs_abandoned` in `tools/faults/cases` were seen to fail before their fix and to pass after it. The rules have unit tests in `qgate-backlog`.
`brief_cut_runs_abandoned` loses a single packet, and is expected to fail every time.

## Cost
Each event loop sends 13 small segments a second on up to 128 connections. A machine that was out of reach loses its writes for 300 ms more, and a small stack may lose one write.
A command that a cut of over 300 ms held up is now dropped even if its station still waits for it.

## Attempts
This file used to argue that Linux's one keepalive a second sets the limit. That holds only for the kernel's own probes. The argument that some cut always escapes was right.
The node often sees the one packet missing that `brief_cut_runs_abandoned` loses, and could drop each write that it has so seen. We didn't build that. Every lost packet would cost a write whose station still waits,
and a cut that takes one probe along with the packet would escape as before.
A write with a FIN right behind it looks abandoned, but `nc` and any client that closes without waiting look the same.
