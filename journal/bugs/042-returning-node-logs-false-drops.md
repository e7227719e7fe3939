# 42: a returning node logs a forwarded write as dropped

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A follower was cut off as the leader forwarded its write. The leader's disk was lost, and the operator declared the follower lost with `--accept-loss`.
When the cut healed, the follower proposed the write again, and the chain called it `dropped`.

## Cause
A node doubted its proposals only while some peer's status said that it was accepting a loss, and the survivors stop saying so once they have recovered.

## Fix
Every accepted loss starts a new era of terms. A node that hears of a later era than it knows doubts what it has proposed, before it learns who leads.

## Test
`node_that_was_cut_off_during_a_loss_doubts_what_it_had_proposed`, in the simulator.

## Cost
A node that lost its disk but not its boot memo, in a cell that once had a loss, reports its unlogged drops as `in_doubt`.

## Attempts
Doubting whenever a node finds itself declared lost was the first idea. It misses a node that was away during `accept-loss`, and doubts writes after a declaration that lost nothing.
