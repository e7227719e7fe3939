# 330: a recovering node polls the controllers of a released cell

## Found by
A model that followed a tester's lead, on real processes.

## How it showed
A cell was released, one node was down, and another got a new disk. That node passed its stations' polls to the controllers, although its one peer said that the cell was released.

## Cause
A node heeded a release only once it had heard both peers.

## Fix
A recovering node connects to no controller while the peers that it has heard say that the cell is released. It still takes up the release only once it has heard both.

## Test
`a_node_with_a_new_disk_heeds_a_release_while_its_other_peer_is_down` in `crates/qgate/tests/node/release_order.rs` was seen to fail without the fix.

## Cost
If that one peer has only missed the release's end, polls wait for the other.

## Attempts
Taking up the release on one word would last, although the silent peer may know of its end. A node that hears no peer must go on polling, by P5.
