# 32: abandoned commands run after a cut that should be noticed

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A command that its station had given up on ran seconds later, logged as prompt:
- when the connection was handed over during the cut;
- when a firewall cut a small stack's TCP and passed ping;
- when the node's own firewall refused its pings;
- when only the way to the station was cut;
- when the node was paused while its own cable was cut.

## Cause
Each took something for a sign of life that shows no two-way path: a new socket's fresh timers, an echo, a refusal from
the node's own machine, and the station's repeats. In the last case the node sent no pings at all.

## Fix
A handed-over connection carries its silence with it. After a station's last new bytes,
further segments count only once it has acknowledged something. A refused handshake counts only with an echo. Bugs 140, 145 and 147 show what this first fix got wrong.
A node that wakes from a pause takes it for a cut, and drops a connection's writes until the station's TCP has shown that it holds nothing back. That is the rule of [bug 90](090-abandoned-commands-after-short-cuts.md).

## Test
`handover_hides_cut`, `ping_hides_cut`, `own_firewall_hides_cut` and `one_way_cut_runs_abandoned` in
`tools/faults/cases`. `paused_node_misses_its_cut` was seen to fail before the last fix and to pass after it.
`pause_keeps_connections` shows that a pause without a cut costs no connection.

## Cost
One more `TCP_INFO` call for a connection that falls quiet for half a second.  A node whose peers are both dead, and that
gets no echo from anybody, takes itself for cut off and resets its older connections.
After a pause of about 200 ms or more, the writes that came meanwhile are dropped however long their deadline is, and so are those of the next few milliseconds.

## Attempts
For uIP I considered a probe with one byte of data, which it does answer. With a guessed sequence number that byte can
land in the station's stream.
For the paused node I looked for evidence after the fact, and found none: the kernel keeps one timestamp for merged
segments, and peers stop sending after two deadlines. Taking every pause for a cut seemed to need a reset of all stations.
It doesn't, since the evidence can be asked for afterwards.
