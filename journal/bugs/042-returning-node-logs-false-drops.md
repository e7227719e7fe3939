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
The boot memo's notes of unsent writes carry their era, in room that was spare.

## Attempts
Doubting whenever a node finds itself declared lost was the first idea. It misses a node that was away during `accept-loss`, and doubts writes after a declaration that lost nothing.

The first fix knew a node's era only from its disk. A wiped node then took an old loss for a new one and doubted its memo, which the simulator's seed 4480 showed.
`loss_long_ago_does_not_make_a_wiped_node_doubt_its_boot_memo` covers that.
That test then found that a cell could turn steady before the note of its loss was committed. Its nodes went on owing the note, and the next failover began
another era and doubted writes for nothing. A cell that owes a note is no longer steady.
