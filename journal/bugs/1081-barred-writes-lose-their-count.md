# 1081: a crash lost the count of writes behind a break

## Found by
The simulator's checker `Accounted`, with `--no-ids` in the seed 54159582 of 093ef182. A model traced it.

## How it showed
A pipeline under one id broke again and again, with over 100 writes behind each break. Its node was lost later, and the chain had neither a record nor a count for 89 of them. None had run.

## Cause
Such writes share the budget of the hosts that may not write. Past that budget they were counted in memory, and their count waited for its own share: half a second for each cell of the node. It didn't go to the disk without a quorum either.

## Fix
A host that may write can fill a disk anyway. So these writes join the count of an overload, which is logged at the next sweep and is kept on the disk without a quorum.

**What is left:** the count of denied writes beyond their budget still waits in memory, since anyone can send those. A crash loses it ([bug 1221](1221-crash-loses-newest-denials.md)).

## Test
`writes_behind_a_break_are_counted_though_their_node_is_soon_killed` fails without the fix and passes with it. It was not shown on real processes.

## Cost
A station that keeps breaking its pipeline can add one small record to each sweep, as an overload does.

## Attempts
We didn't log each of them, since they bypass admission.
