# 1332: a lost disk adds abandoned records to the archive, and a restore leaves abandoned segments

## Found by
A model that had written none of the product, on real nodes.

## How it showed
Backups were copied over newer folders. One later bad sector made a node take up the abandoned chain, and halt. [Bug 349](349-halted-node-archives-lost-records.md) has the lost disk.

## Cause
Nothing set aside the segments beyond a history's end, and a salvage begins with the highest. The archiver looked only at the folder, which can't know that it was given up.

## Fix
A node moves such segments to `damaged` as it opens the history. Once records are known to be lost, it does the same with the later blocks of its growing segment.
`archive` refuses to lengthen an archive from a folder that hasn't been through the last run in `NODE.ran`, or that a quorum of the cell contradicts.

A whole machine that comes back brings its old `NODE.ran`. So `archive` now lengthens an archive only if a quorum confirms the folder, or [a person gives `--without-quorum`](../one-partys-word.md).

## Test
The store's `segments_that_a_restore_has_left_behind_are_set_aside_and_never_taken_up`, and `a_lost_disk_adds_nothing_to_an_archive_before_its_node_has_run`, which used to be expected to fail. So did its twin for a whole machine without peers.

## Cost
Each run asks the node's peers how they stand, and waits some seconds for a silent one.

## Attempts
Holding back the archive until a peer has confirmed the folder was weighed, and not built. It would withhold a last survivor's only copy by default, to keep out records that are true, if abandoned.

It was later built: `archive` refused to lengthen an archive unless the folder's cell had a quorum. The open case then passed, but 21 of the other 63 tests of archives, pruning and backups failed, each of which archives a folder whose nodes are off. It was undone, and came back with the flag.
No finer rule can work. In one history a node loses both peers for good, and in the other it is cut off while they are restored and go on. In both, its folder, its marks and the archive have the same bytes, and no peer answers. The first needs those records archived, and the second doesn't.

Asking the quorum at first also refused a node that its cell had left, with advice to start that running node. `a_former_node_adds_no_lost_records_to_the_archive` showed it in a full run.
