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
Reading every segment in a restore was weighed. It would keep the cell down for as long as that takes, and would give up records that another node's copy might have.

One fix was built, passed the test, and was undone. A node that met such a block asked both peers for it, and began its copy at the next segment if neither gave a sound one.
A testing model then moved a cell of 1.15 million records off the one node that still had the block. The move succeeded without a word, so its operator would have scrapped the last whole copy. The new node also skipped 942,080 sound records.
And a history that begins late counts as archived everywhere, so the chain and `verify` spoke of an archive that never was.
A node that stays behind and says so is the lesser harm. A true fix needs a history that can have a hole of one block, and must ask former members too.
