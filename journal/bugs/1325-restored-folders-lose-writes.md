# 1325: two restored folders, or one beside an empty disk, lose confirmed writes in silence

## Found by
Two models that had written none of the product, on real nodes.

## How it showed
Node c was down while a and b confirmed a write. Both were then restored from backups, or one was and the other came back empty. The cell started by itself without that write, and `verify` said `Intact`.

## Cause
The cell waited only if two disks were empty or damaged, or if none was an original. That let two folders move at once, but one original proves nothing: a record needs only two disks.
A restore in place also passed for an original if its backup was newer than the last checkpoint, which may be 18 s old, or if it left the stamp out. So did an older disk after two reboots, and a backup of 0.4.0.

## Fix
Any two disks that aren't whole originals make the cell wait. The stamp is made anew each second while the log grows, and states how far the log had come. [restored-folders.md](../restored-folders.md) has the options.
A node also notes in `NODE.ran` each run in which it takes part, and a folder that hasn't been through the last one counts as a copy.
A backup from the last second shows by the blocks that its log file lacks beyond its end. One from before stamps shows by a folder that is younger than its records.
Without reserves or a stamp, the files' change times decide. Snapshots pass, and so does a backup from the last second whose blocks are patched in.

## Test
`tests/node/disks.rs` boots real nodes on all 35 mixes of disks that are current, behind, copied, empty or damaged. Each mix runs in one order of the nodes, and all 125 orders passed when they were run once. It also has the older disk. The store has `a_backup_from_after_the_last_checkpoint_shows_too_even_without_its_stamp`.
The test that moved two folders at once demanded this bug, and now moves three in turn.
`a_backup_from_the_last_second_shows_though_a_new_owner_does_not` and `a_folder_from_before_stamps_is_a_copy_if_it_is_younger_than_its_records` were seen to fail without their fixes.
`without_reserves_it_shows_by_its_times` and `so_it_is_if_a_backup_was_put_back_into_it` failed without the change times.
The tests of released folders demanded the latter bug, since they start on three copies. They now stamp those, and one more shows that unstamped copies wait.
Plants that the programs of 0.2.0, 0.4.0 and 0.5.0 had run went on without their boot memos after a stop, a kill and a `mv` of their folders, and waited after `cp -r`.

## Cost
`NODE.ran` grows by 60 bytes at each start. Two folders that move at once need `accept-loss`, and the chain then notes a loss that may not have happened. A busy node's sealer makes two more flushes a second, and no write waits for those.

## Attempts
Counting a folder with strange change times as a copy would close the last second too. It was dropped for folders that have other evidence, because a `chown -R` or a new SELinux label at boot looks the same, so such a site would wait for an operator after every power cut.

Another model found four holes in the first fix. Each now has a test in the store, or a case in `tools/faults`:

- Over 1,024 failed starts pushed the noted run out of `runs`, so the true folder counted as a copy. That run is now always kept.
- A service's boot memo vouched for its old folder after a run by hand on another. `NODE.ran` now overrules the memo.
- A restore without the file `stamp` passed for a folder of 0.4.0. A log of format 6 must now have one.
- Without times of birth, `cp -r` passed. The stamp now also states its time of modification.

## What is an assumption, and what is fixed
The power fails at noon and returns at one. Or the disks are snapshotted at noon and put back at one. The nodes find the same bytes, so the loss can't be prevented.
But both are [a break](../reading-breaks.md), and no answer vouches for its time. `snapshots_pass_for_a_power_cut` now asks a state, a report, a search and an export about the lost time. On 0.6.0 all four vouched for it.

Log files that are patched in place show as the same break. The store's expected failure demanded that it tell them by itself, which only the change times could, at the cost that is given above. The case `patched_logs_pass_for_a_power_cut` replaces it on real nodes, and shows the fault on 0.6.0.
