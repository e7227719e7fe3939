# 2020: `qgate move` left writes neither logged nor counted

## Found by
A model that reviewed the design of 0.6.0, on real processes.

## How it showed
A station kept writing to a node's own address while a move drained that node, which waited for a slow controller. Three runs left 9, 36 and 40 writes out of the chain. None reached a controller.

## Cause
`Replica::admits` returned `None` for such a request, and the engine discarded it, although its session counted it as taken. The simulator marked those requests as never taken, so its checkers were silent.
The same function discarded the polls of a cell that was being left or released, and the denied writes of one that was being left.

## Fix
`admits` can no longer discard anything. Such a write is logged as dropped, a denied one as denied, and a poll ends with silence and is counted.

## Test
The case `move_discards_writes`. The simulator's `Accounted` and `OneReply` now see these requests, and the planted bug `leaving-node-discards-writes` shows that they fail.

## Cost
A node that is leaving keeps those writes on its disk as well, until the chain has them.

## Attempts
The first fix had the node wait until each was committed. A station that wrote every 20 ms then kept it for the whole 5 s that a drain may take, so the case now checks that too.
