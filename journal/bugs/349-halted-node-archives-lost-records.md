# 349: a halted node archives the chain that was given up

## Found by
A model that followed the lead which [bug 328](328-former-node-archives-lost-records.md) had left, on real processes.

## How it showed
A lost disk came back after an accepted loss, and its node halted. `qgate archive` there copied the abandoned chain into an archive that ended before the loss, or into an empty one.
Where the archive already went past the loss, the command told the operator to move that sound archive away and make an empty one, which its next run would fill.

## Cause
Only the running node knew of the halt. The archiver blamed the archive for any difference.

## Fix
A node keeps an empty file `halted` in the cell's history from a halt until it is a full member again, and the archiver refuses such a history.
If two chains differ and the archive's is of a later [era](../accepted-losses.md#a-lost-disk-that-comes-back), the message says to keep the archive.

A folder whose node has not met its peers since the loss can still lengthen an archive that ends before the loss. Neither holds a trace of it, so this can't be told from
a run just before the disk was lost, and leaves the same archive. The records are true ones, and the cell's nodes then ask for a new folder, as the manual describes.

## Test
`a_lost_disk_that_comes_back_adds_nothing_to_an_archive` in `crates/qgate/tests/node/backup.rs` was seen to fail without either half of the fix.
`a_lost_disk_adds_nothing_to_an_archive_before_its_node_has_run` shows what is left, and is expected to fail.

## Cost
A halted node releases no old segments of that cell, and its `qgate archive` exits with 1.

## Attempts
The ballot already says whether a node has finished its recovery. Going by that would stop the archive of a last survivor, just when it matters most.
