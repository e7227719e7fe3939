# 1382: archiving stops for good on a full disk, with a cold `.start`, or after a removed cell's folder is deleted

## Found by
A model that had written none of the product, on real nodes.

## How it showed
On a disk whose reserve root had used, one segment was deleted without its mark, and every later run failed. A `.start` in cold storage stopped all copying. The manual's way to prune a removed cell made each run fail, or was undone by it.

## Cause
The mark needed a block, and one deleted segment was assumed to free one. The `.start` was read before anything was copied. The manual's step left out the nodes' own copies.

## Fix
On a full disk the mark is the length of a file that has no block. A cold `.start` stops only the deletion that would rest on it. The manual's step now includes the nodes' folders.

## Test
`a_disk_that_stays_full_after_each_segment_still_gives_up_all` in `tests/audit/archive.rs`, and the end of `a_store_that_fails_after_each_step_of_either_command_loses_nothing`. No test in the project follows the manual's step.

## Cost
One more `stat` when a history is opened.

## Attempts
Reusing the block of the segment's heads would spoil a snapshot that is made of hard links. A file in the archive that ends a removed cell would delete records on nobody's signature, since such a cell can note nothing.
