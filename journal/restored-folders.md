# Three folders from a backup

## Problem
A model restored all three data folders of a cell from copies, and cleared the boot memos as a reboot does. The cell started by itself, a confirmed write was gone, and `verify` said `Intact`.
The manual only said not to back up data folders, but a plant's backup tool takes `/var/lib` without asking. From inside, three old folders look just like a power cut, after which a cell must start alone.

## What can tell a copy
| option | verdict |
| --- | --- |
| Wait for an operator after every power cut of all three | It is safe, and leaves an unattended plant without writes. |
| The machine's id in the folder | It misses a restore on the same machine, which is the usual one. |
| The inode of the folder itself | It misses a restore into the folder that is there. |
| The files' change times | A file can't state its own, since writing it changes it. `chown -R` would also look like a restore. |
| The checkpoint's identity, kept in another file | A power cut between the two writes would look like a restore. |
| A *stamp* that states its own inode and time of birth, made at each start | A node runs for months, so last night's backup has the same stamp, and `rsync` would leave that file alone. |
| The same, made anew after each checkpoint | One rename makes it true at once. But a restore in place passed if its backup was newer than the last checkpoint. |
| The same, made anew each second while the log grows, with the log's position | Chosen. It costs the sealer two flushes a second, and no write waits for those. |

The device's number is left out, since it can change at a boot. The inode alone is too little, since ext4 gives a copy the number that its deleted original had.
Only a later birth counts, and none that lies after the file's last change, so that a file system which loses that time in a crash doesn't stop a cell.
We cut the power under a fresh stamp four times each on ext4, XFS and btrfs, by copying a mounted image. All twelve kept both numbers.

## What a copy counts as
| option | verdict |
| --- | --- |
| A damaged disk | Two machines that are replaced together, each with its folder copied over, would wait and then note a loss that didn't happen. So would the manual's cure for two lost disks. |
| A third state, between whole and damaged | The cell waited if two disks were damaged, or if none was a whole original. That was 0.5.0's rule, and it lost writes that the one original had missed (bug 1325). |
| The same state, and any two disks that aren't whole originals wait | Chosen. A false note of a loss costs less than a true loss without one. |

Our first wording was "all three are copies". Two copies beside an empty disk lose the same records, so the second asked for one original. That was the same mistake again, which a test of every mix would have shown.
The mark is a bit of each cell's ballot, set before the stamp is renewed and cleared by a finished recovery. A restart therefore doesn't launder a copy, and folders can move one after another.
A copy that the boot memo vouches for is exactly what the node last flushed, and gets no mark. Recovery is unchanged, so the copy with the best log wins.

## What is left
- A snapshot of a whole disk or virtual machine keeps every inode. It passes for a power cut, unless `NODE.ran` in the key folder names a later run. Only a witness shows that loss.
- A backup that 0.4.0 left has no stamp. Taking that for a copy would stop any cell that is upgraded across a reboot, so only `NODE.ran` can show it.
- A restore in place, of a backup from the last second before a crash, leaves the stamp as it was.
