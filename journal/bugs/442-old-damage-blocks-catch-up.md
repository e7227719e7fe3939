# 442: an old block that no node has stops every catch-up

## Found by
A model that tested the tools for operators, on real nodes.

## How it showed
A cell was restored from an archive with one flipped bit in an old segment. It ran, but a node with a new disk then stayed `recovering` for good, and `status` said that the damage repairs itself.

## Cause
A restore reads only the last segment. A catch-up copies all that its peers hold, and can't pass a block that neither can read.

## Fix
None. The manual now says to leave such a segment and the older ones out of a restore, and `status` says what the damage costs.
The finder's script passes when it is changed to leave out that segment's files. That advice was not tried for a damaged header of the last segment.

## Test
`catch_up_gets_past_an_old_block_that_both_peers_have_lost` in `crates/system/store/tests/store/catch_up.rs` shows it, and is expected to fail. Without the damage, the node catches up.

## Cost
None.

## Attempts
Two fixes were weighed, and neither was tried. Reading every segment in a restore would keep the cell down for as long as that takes, and would give up records that another node's copy might have.
Starting a catch-up behind the damage needs both peers' word that they lack the block, which the protocol doesn't carry. Without that, one bad copy would cost the new node all the older records.
