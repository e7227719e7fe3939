# 1508: three restored backups pass for originals where files have no time of birth

## Found by
A model that had written none of the product, on the released program.

## How it showed
On ext4 with inodes of 128 bytes, `cp -a` over all three folders lost 20 confirmed writes. `status` and `verify` exited with 0.

## Cause
The stamp had only its inode's number to go by, and stamps take turns among a few inodes.

## Fix
Where a stamp states no time of birth, a change time that the node's own writes don't explain makes the folder a copy.

## Test
The case `three_backups_pass_without_birth_times`.

## Cost
On such a file system, a `chown` of two folders before a reboot makes the cell wait for `accept-loss`.

## Attempts
The inode's generation was weighed. It needs an `ioctl` that not every file system has, and so a further fallback.

Another model got past this with `cp -r`, which makes log files anew and so excuses every change time. The stamp now also states its own time of modification, which such a tool doesn't keep ([bug 1325](1325-restored-folders-lose-writes.md)).
