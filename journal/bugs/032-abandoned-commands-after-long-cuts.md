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
The first four are fixed. A handed-over connection carries its silence with it. After a station's last new bytes,
further segments count only once it has acknowledged something. A refused handshake counts only with an echo. Bugs 140, 145 and 147 show what this first fix got wrong.
The paused node is still open. It notices that cut after 3 s, like any other.

## Test
`handover_hides_cut`, `ping_hides_cut`, `own_firewall_hides_cut` and `one_way_cut_runs_abandoned` in
`tools/faults/cases`. `paused_node_misses_its_cut` is expected to fail.

## Cost
One more `TCP_INFO` call for a connection that falls quiet for half a second.  A node whose peers are both dead, and that
gets no echo from anybody, takes itself for cut off and resets its older connections.

## Attempts
For uIP I considered a probe with one byte of data, which it does answer. With a guessed sequence number that byte can
land in the station's stream.
For the paused node I looked for evidence after the fact, and found none: the kernel keeps one timestamp for merged
segments, and peers stop sending after two deadlines. What is left to try is to take every pause of 220 ms for a cut.
That resets all of a node's stations after each such pause, and has not been built.
