# 4410: `--can-stop` said yes for two nodes of a cell within 4 s

## Found by
A model that read the fix of 4073, and tried it on real processes.

## How it showed
One loop got a yes for a paused node. That woke, a second loop got a yes for its peer, and both stopped.

## Cause
A node that its peers did without got a yes with no reservation.

## Fix
It is reserved too, until it has started anew. It still gets its yes while a peer has one, since the cell does without it already.

## Test
`silent_nodes_stop_is_not_reserved`
