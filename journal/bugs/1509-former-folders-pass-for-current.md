# 1509: the folders that a move to larger disks left behind pass for current ones

## Found by
A model that had written none of the product, on real nodes.

## How it showed
Each node's folder had been copied to a disk that was mounted over it. After a power cut the nodes started before those mounts, and the cell went on without 20 confirmed writes.

## Cause
The stamp marks a copy, but nothing outdated its original.

## Fix
That of [bug 1325](1325-restored-folders-lose-writes.md): `NODE.ran` names the last run in which the node took part, and a folder that hasn't been through it counts as a copy.

## Test
`an_older_disk_is_no_original_however_often_its_machine_has_booted_since` in `tests/node/disks.rs`, and the case `former_folders_pass_for_current`.

## Cost
See that bug.

## Attempts
Noting every run would let one start on an empty mount point outdate the true folder. So a run is noted only once the node has recovered in some cell.
