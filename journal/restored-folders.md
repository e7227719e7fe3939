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

## The last second
A backup from the last second before a crash has the same stamp as its folder. Only the log file differs, so that file must show the restore.

| option | verdict |
| --- | --- |
| A stamp for each flush | Every write would wait for a commit of the file system's journal. |
| The log file's change time | `chown -R` at boot would stop a cell after every power cut. |
| The same, unless a symbolic link beside it has changed too and is still the original | Weighed, and not built. `chmod -R` and backup tools that reset access times would still pass for a restore, and it rests on the clock. |
| The log file's identity in the stamp | It misses `cp`, which keeps the inode. |
| A *reserve*: 64 KiB that are allocated beyond the file's end | Chosen. It needs no clock, and costs one flush for each new log file. |

A log file has 8,192 blocks of 512 bytes, and 8,320 with its reserve. On each of ext4, XFS and btrfs it still had 8,320 after 300 flushes and a power cut, after `chown` and after a new mount.
It had 8,192 as a copy, after `cp -a` onto it, and after a truncation to its own size.

## Folders without a stamp
Taking every folder of 0.4.0 for a copy would stop any cell that is upgraded across a reboot. A file that was born after its last modification shows `tar` and `cp -a`, but not `cp -r`.
We chose the birth of the folder `log`. A node makes it before it logs its start, so a folder that is younger than its newest record is a copy.
That is wrong only if the clock at the installation was ahead by more than the folder's whole age, and it takes two such nodes to make a cell wait.

## What a copy counts as
| option | verdict |
| --- | --- |
| A damaged disk | Two machines that are replaced together, each with its folder copied over, would wait and then note a loss that didn't happen. So would the manual's cure for two lost disks. |
| A third state, between whole and damaged | The cell waited if two disks were damaged, or if none was a whole original. That was 0.5.0's rule, and it lost writes that the one original had missed (bug 1325). |
| The same state, and any two disks that aren't whole originals wait | Chosen. A false note of a loss costs less than a true loss without one. |

Our first wording was "all three are copies". Two copies beside an empty disk lose the same records, so the second asked for one original. That was the same mistake again, which a test of every mix would have shown.
The mark is a bit of each cell's ballot, set before the stamp is renewed and cleared by a finished recovery. A restart therefore doesn't launder a copy, and folders can move one after another.
A copy that the boot memo vouches for is exactly what the node last flushed, and gets no mark. Recovery is unchanged, so the copy with the best log wins.

## Where there is no better evidence
A file system without reserves hid the last second, and a backup of 0.4.0 that was put back into its own folder kept that folder's birth. The change times, which we had rejected above, now decide in just those two cases, as they already did without times of birth.
So a `chown -R` and a reboot can make a cell wait there. Under 0.4.0's folders that can happen once, at the upgrade.

## What is left
| what passes | the history that looks the same |
| --- | --- |
| A snapshot of a whole disk or virtual machine, unless `NODE.ran` in the key folder names a later run | The power fails at the moment of the snapshot. Every block of the disk is equal, so only a witness shows that loss. |
| A backup from the last second whose blocks are patched into the log file, as by `dd conv=notrunc` | The power fails at the moment of the backup, just after the kernel has dated the file for a write that never reached it. The dates differ by the length of the restore, which a clock's step explains as well. |
| On a file system without reserves, any such backup that is written into the log file without its old times | The same |

In the last two, a log file that is far younger than its last record would be a sign. We didn't build that rule, since records are dated by other machines' clocks, and batches without records have no date.
