# 219: A lost node that comes back takes the floating address

## Found by
A model that had written none of the product, as it tried the operator's tools on commit 373e9f8.

## How it showed
After `declare-lost --accept-loss`, the lost machine was switched on and halted. It won the floating address, and the leader dropped every write that
came through it: 0 of 62 were confirmed, with two healthy nodes.

## Cause
A node claims an address by its own chain, and of two claims the higher index wins. Indexes can't be compared across a loss. The leader could also
give the address to a halted node, which would never learn of it.

## Fix
A halted node claims no address as its holder, and tells the leader that it is no candidate. It still stands in when there is no quorum.

## Test
`node_that_returns_with_an_abandoned_chain_neither_takes_nor_gets_the_address` in the simulator failed without the fix, and passes with it. The
finder's script passes.

## Cost
None. The returning node can still draw the address until it has reached its peers and halted, and writes through it are dropped meanwhile.

## Attempts
Putting the era into the claim would close that moment too, but an era and an index don't fit the few bytes that a claim has in its ARP packet.
