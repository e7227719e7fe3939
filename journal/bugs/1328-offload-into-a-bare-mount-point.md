# 1328: `archive --keep-days` offloads into a bare mount point

## Found by
A model that had written none of the product, on real nodes. Another found the container's case in the journal.

## How it showed
The share was unmounted between two cells of a run. The second cell's segment was copied under the mount point and deleted from the node, with exit code 0.

## Cause
The folder was judged once, and then used by its path. Any mount on it counted as the share, even a container's volume that was bound to the host's bare mount point.

## Fix
The run keeps the folder open, so a plain `umount` fails. Before each copy and each deletion, the path must still lead to that folder. Before a deletion, the segment and its heads must also be found through the open folder itself.
Without the file `qgate-archive`, only the root of a mounted file system counts.

## Test
`nothing_is_released_once_the_share_has_gone_in_mid_run` and `only_a_whole_share_that_is_mounted_on_a_folder_shows_that_it_is_the_archive` in `tests/audit/archive.rs`.

## Cost
A bind mount or a btrfs subvolume now needs that file. Until it is there, runs only copy, and exit with 2.

## Attempts
Always demanding the file would have stopped the offloading of every plant that had followed the manual. Comparing only the device and inode would miss a share that goes and comes back between the copy and the deletion.
