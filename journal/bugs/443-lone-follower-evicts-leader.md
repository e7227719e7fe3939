# 443: a cut-off follower evicts the leader's connections

## Found by
A model that had written none of the product, on real nodes.

## How it showed
A device took four connections and closed its oldest for a fifth, and `max_connections` was 4. While a follower was cut from its peers, the other nodes' stations lost up to 6 writes in 5 s, most of which ran with no answer. Release 0.3.0 does the same.

## Cause
The leader's connections filled the device. The follower polled over one of its own, as a node without a leader may, and the device closed the oldest, which carries the writes.

## Fix
It is open. The manual advises setting one less than the device takes, which spares a slot for one such node. [The default second connection](../second-connection.md#no-trial-under-a-drive) spares one by itself, as `a_cut_off_node_s_polls_evict_nothing_from_a_device_with_two_slots` shows.

## Test
`a_lone_follower_does_not_evict_a_leader_that_may_use_every_slot`, in `device-io/tests/line/model/slow.rs`, shows it and is marked as expected to fail. Its neighbour passes with a spare slot.

## Cost
None.

## Attempts
We weighed three rules, and built none.

- A node without a leader could leave such devices alone. It can't tell its own cut from a lost quorum, in which polls must go on.
- The leader could always leave a slot free. With `max_connections = 2`, its writes would then wait behind slow polls on a healthy cell.
- It could free one while a peer is silent. That costs the same for as long as a node is down, and the follower may connect before the slot is free.
