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

## Test
`an_archive_of_another_chain_is_left_as_it_is`, `a_place_that_lacks_what_was_archived_gets_nothing_and_frees_nothing` and
`archived_files_are_read_again_and_never_replaced`, in the audit tests.
What is left is shown by `first_archive_fills_mount_point` in `tools/faults/cases`, as a known issue.

## Cost
One more listing and one block for each cell in each run. After a loss, a cell isn't archived until its folder in the archive has been moved away.

## Attempts
Refusing an archive on the node's own file system would catch a bare mount point on the first run too, but the manual allows such an archive.
Refusing any empty folder that is no mount point would break every first run that follows the released manual. Releasing only what an earlier run had copied
merely puts the fault off by an hour.

Since [bug 180](180-upgrade-fills-mount-point.md), a mount point in `/etc/fstab` is never filled. What is left is a share that is mounted in some other way, and is missing at a node's very first run.
That folder is an empty local directory, and nothing on the machine tells it from the local archive that the manual allows. So no fix can refuse the one and take the other.
The records are hidden below the mount and not destroyed, and the next run on the share reports the gap, unless a peer has filled it.
