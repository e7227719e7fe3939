# 16: the archiver hides, overwrites or deletes signed history

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
After an accepted loss, a longer part hid the archive's only copy of 100 writes. Copying a segment again replaced its sound file of heads.
`--keep-days` released history into a bare mount point, and released it although the archive's heads were damaged. Every run exited with 0.

## Cause
The archiver wrote before it compared, a folder's `put` replaced files, nothing remembered that a place had been used, and the heads were only counted.

## Fix
Each run first compares hashes with the archive, and exits with 1 if they differ. A storage can only add files. A place that was used before and has
no cell's folder is refused, and so is one that ends before the node's first record. The archive's heads must be whole before a release.
[backup.md](../backup.md#what-the-archiver-checks-first) has the reasons.

History is released only into a folder that is known to be the archive: something is mounted right on it, or an operator has made the file `qgate-archive` in it.
Any other folder gets its copies, and `--keep-days` exits with 2.

## Test
`an_archive_of_another_chain_is_left_as_it_is`, `a_place_that_lacks_what_was_archived_gets_nothing_and_frees_nothing` and
`archived_files_are_read_again_and_never_replaced`, in the audit tests.
`nothing_is_released_into_a_folder_that_may_be_a_bare_mount_point` was seen to fail without the last rule. The case `first_archive_fills_mount_point` in `tools/faults/cases` shows it on a real mount.
A second model read the change to the older tests, which now mark their folders, and found no assertion weakened.

## Cost
One more listing and one block for each cell in each run. After a loss, a cell isn't archived until its folder in the archive has been moved away.
An archive in a local folder, or in a subfolder of a share, needs the file once. Until then it frees no space, even if 0.3.0 released into it.

## Attempts
Refusing an archive on the node's own file system would catch a bare mount point on the first run too, but the manual allows such an archive.
Refusing any empty folder that is no mount point would break every first run that follows the released manual. Releasing only what an earlier run had copied
merely puts the fault off by an hour.

[Bug 180](180-upgrade-fills-mount-point.md) covered the mount points in `/etc/fstab`. We then argued that no fix was possible, since nothing tells any other bare mount point
from a local archive. That is true only of a local archive that nobody has marked. Copying needs no proof, and deleting can wait for one.
A container that is given a bare mount point as a volume still sees a mount there.
