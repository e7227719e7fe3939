# 442: an old block that no node has stops every catch-up

## Found by
A model that tested the tools for operators, on real nodes.

## How it showed
A cell was restored from an archive with one flipped bit in an old segment. It ran, but a node with a new disk then stayed `recovering` for good, and `status` said that the damage repairs itself.

## Cause
A restore reads only the last segment. A catch-up copies all that its peers hold, and can't pass a block that neither can read.

## Fix
A node that meets such a block asks both peers for it. If each has the full segment and gives no sound copy of the block, the node begins its copy at the next segment, and the chain notes that as damage. The peers keep their older records.

## Test
`catch_up_gets_past_an_old_block_that_both_peers_have_lost` in `crates/system/store/tests/store/catch_up.rs` was an expected failure.

## Cost
The new node lacks the older records, so once all three disks have been replaced only the archive has them. Damage in the segment that is still growing blocks a catch-up until that segment is full.

## Attempts
Reading every segment in a restore was weighed. It would keep the cell down for as long as that takes, and would give up records that another node's copy might have.
We first believed that the protocol can't carry a peer's word that it lacks a block. A block that is missing from an answer, or unsound, says just that.
