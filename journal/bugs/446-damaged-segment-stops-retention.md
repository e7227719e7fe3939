# 446: a damaged segment that the peers had released stopped a node's retention for good

## Found by
A model that tested the tools for operators, on real nodes.

## How it showed
One bit flipped in a node's old segment, of which only the archive had another copy. Each `qgate archive` there exited with 1 and released nothing, so the disk would have filled.

## Cause
A node repairs itself only from its peers, and the archiver reads the node's segment before it releases that.

## Fix
An archiver that meets such damage checks the archive's segment against the node's next record, and puts it in place of the node's. It keeps the damaged file as evidence, and exits with 1 once, so that somebody looks at the disk.

## Test
`a_damaged_segment_that_the_archive_has_is_mended_and_then_released` in `crates/qgate/tests/audit/archive.rs` was seen to fail without the fix.
In the finder's script, the second run releases both segments. The script still counts the first run's exit code as a fault.

## Cost
Each run mends one segment of a cell. `status` shows the damage until the node next reads that history.
Damage that the archiver doesn't read, as in most of a segment's blocks, stops nothing and stays until the segment is released. `damage_in_the_middle_of_a_segment_that_the_archive_has_is_mended` shows that, and is expected to fail. A mend takes room for two segments, and on a fuller disk the command only repeats its report of the damage.

## Attempts
Releasing the segment on the archive's copy alone would have changed five reads on the path that deletes files.
