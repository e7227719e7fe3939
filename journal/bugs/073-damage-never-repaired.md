# 73: unreadable sectors, a damaged `released` and scattered damage are never repaired

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A sector that gave EIO blocked the repair of its segment, and in the log it kept the node from starting. One flipped bit in `released` was reported as a missing segment for good.
With one bad block on each node, none was repaired.

## Cause
A read error was fatal, even while the file was being copied as evidence. Nothing checked `released`. A repair took every block from one peer, sound or not.

## Fix
The store and the history's writer read a bad sector as zeros, which their checksums then treat as any damage. The node works out `released` from the segments that it has.
A repair takes each block from whichever of the three copies has it sound, and the result must still lead to the node's own next hash.

## Test
`a_bad_sector_reads_as_zeros_and_any_other_error_is_one` in `durable`, and the history's `a_repair_takes_each_block_from_a_copy_in_which_it_is_sound` and
`seals_releases_and_lets_a_new_node_start_after_the_archive`. No test in the repository makes a real disk fail: that was run on btrfs, which reports a changed sector as EIO.

## Cost
A repair holds up to two peers' copies of a segment in memory.

## Attempts
Calling every unreadable sector of the log damage would be wrong, since a power cut can leave the one that was being written unreadable on all three nodes.
