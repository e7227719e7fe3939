# 71: catch-up waits for a silent peer while the cell has no quorum

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
The leader was paused while a node copied history from it. The two healthy nodes refused writes for 35 s.

## Cause
A request for a cell was ignored while any peer had that cell in its queue, and a read from a silent peer takes 30 s to fail. The question to the third node could wait as long.

## Fix
A request that names another peer starts at once, and the earlier job is dropped at its next turn. The third node gets 2 s to answer. The same case now costs under 2 s.

## Test
The store's `catch_up_waits_for_a_silent_peer_neither_as_its_source_nor_as_the_third_node`.

## Cost
After a change of leader, one segment may be fetched from both peers. A third node that takes over 2 s to sign counts as down.

## Attempts
None failed.
