# 328: a former node adds lost records to the archive

## Found by
A model that followed a tester's lead, on real processes.

## How it showed
A cell moved off a node, lost its three disks, and was restored from the archive. The former node's `qgate archive` then added records that the cell had gone on without.
The cell's own nodes were refused from then on, and told to move the archive away.

## Cause
A former node's copy led on from the archive's end, and such a node never hears of a loss.

## Fix
A node that a cell has left doesn't lengthen that cell's archive. It still mends and releases the segments up to the archive's last.
If its copy differs, the message says to move the copy away, and not the archive.

## Test
`a_former_node_adds_no_lost_records_to_the_archive` in `crates/qgate/tests/node/moves.rs` was seen to fail without the fix.

## Cost
A former node with an archive of its own keeps the records that it had not yet copied. The cell's present nodes archive them.

## Attempts
None failed. A lost disk that comes back on a present node is [bug 349](349-halted-node-archives-lost-records.md).
