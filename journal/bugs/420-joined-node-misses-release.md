# 420: a node that joins by the old node's last word misses a release

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
It forwarded writes through the released cell.

## Cause
A node adopts a release only once it has heard both peers, and such a node becomes a member without that.

## Fix
A node that recovers from one peer alone takes up that peer's release as soon as it has chosen that peer. The two rounds of its recovery come later, so it can't become a member first.

## Test
`a_node_that_joins_one_peer_alone_takes_up_its_release` in `crates/qgate/tests/node/moves.rs` was seen to fail without the fix. The finder's script passes.

## Cost
If only the absent node knows that the release has ended, the new node is released until `--undo` is run again.

## Attempts
Counting the absent node as lost would have been shorter. But a release that every heard peer has is then adopted even if the chain shows its end.
