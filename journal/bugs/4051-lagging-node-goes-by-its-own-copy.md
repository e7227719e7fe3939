# 4051: a node that doesn't follow the log goes by its own copy

## Found by
Two models that tested the store and a user's jobs, on real processes. 0.6.0 has it too.

## How it showed
- A holder lost its disk in a power cut. The other two had a quorum, and nobody served the address until it had caught up.
- A node that was catching up refused all writes once it had dropped 2,048.
- Two nodes after a power cut answered no ARP for a floating address.

## Cause
The first two nodes waited for their own chains to show a holder or a commit. The last two counted only full members as being in touch, so each took itself for alone.

## Fix
[A node asks the leader](../lagging-and-distant-nodes.md) what is committed. From when it stops following the log until its copy is current again, it stands for no address. It also judges by the leader's answers whether its writes are stuck.
A recovering peer's word now counts as showing that the cell has no quorum. `status` no longer names a holder that answers no ARP.

## Test
The cases `address_stays_with_a_node_that_is_catching_up`, `catching_up_node_refuses_all_writes` and `two_after_a_power_cut_blind_the_screens`, and the simulator's `lagging::`.

## Cost
Two messages of level 8, and at most one further record of outcomes in each deadline while a node lags. Under a leader of 0.7.0, a lagging node can still come to refuse its writes.
