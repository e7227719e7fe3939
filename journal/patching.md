# When a node is ready, and when another can stop

## The problem
`systemctl restart` returned at once, and `status` exited with 0 while a node was down. A model's patching script therefore stopped a second node, and the cell stayed down after that one's reboot. A prototype that restarted by the clock broke 2 of 12 rounds.

## Ready
| evidence | verdict |
| --- | --- |
| A full member that hears a leader | A node whose process only restarted is both at once, however far behind. |
| Its log is as long as the leader's | Under load that is never so, and needs a threshold. |
| **Its own copy has the note of its start** | That was proposed after the start, so all that was committed before is there. |

A cell that has never run counts as ready, or the first `systemctl enable --now` of a new plant would hang until the third. Any other start without a quorum does wait, without a limit. The machine's boot doesn't ([bug 2660](bugs/2660-waiting-node-holds-up-the-boot.md)). Saying ready after some time would tell a patching tool a lie just when it matters. The unit's status line says what the node waits for.

## Can stop
`--can-stop` asks about the two nodes that would remain, and never about the one that stops, so a dead node can be rebooted. What the reports don't show counts against the stop.
"Behind" is the engine's own test for a successor, and capacity is the headroom that `status` shows, so the command adds no threshold. One of the two must reach all controllers that work now, since only one leads.

Headroom is a share of the time that a loop was given, so it says nothing of a node that other work keeps off its cores. With two nodes, every write waits for both. So a node also counts against the stop if it has lost two fifths of a deadline, or had a flush as long, in two of its last three samples of 2 s. Those are the moments by which `status` explains lost writes. One stall alone doesn't count, and nor does the last minute's sum, since either would hold a patching tool up for what is over.

Having `status` itself exit with 1 while a node is down was weighed. Its code means that writes arrive, and scripts rely on that.

## Cost
Two tools that ask at the same moment can both be told yes. A node that failed to reach a controller counts as unfit for a minute. The unit was checked with `systemd-analyze`, and the messages with a socket in systemd's place, and its ordering under a running systemd with a program that never gets ready. There `systemctl reload` waited for the start to end, and `restart` and `stop` worked.
