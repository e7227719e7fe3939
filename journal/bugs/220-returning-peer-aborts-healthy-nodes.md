# 220: A node that comes back makes the healthy ones abort

## Found by
A model that had written none of the product, as it tried the core on commit 373e9f8.

## How it showed
One node was stopped, one controller hung under a write, and its neighbour took 17,000 more. When the node came back, one or both of the others
aborted: "the engine made a packet of 170134 bytes".

## Cause
A node tells its peers which writes have had their replies. Behind one that still waited, each later write was a range of its own. These were never
joined, piled up for a peer that was away, and then all went into one packet.

## Fix
Ranges that touch are joined. A packet takes only as many as fit its share, and the cells' own messages wait until all have gone, which keeps their
order.

## Test
`replies_that_pass_an_unanswered_write_are_no_burden_when_a_peer_returns` in the simulator made a packet of 247,068 bytes without the fix, and passes
with it. The finder's script passes.

## Cost
None.

## Attempts
The test first passed without the fix. The simulator goes on taking packets for a killed peer, so nothing piled up. Only a link that is reset has no
room, as a real one has while it is down.
