# 1272: a restore and a move can spoil a pruned archive's starting point

## Found by
A model that had written none of the code, on real nodes, in two runs of two.

## How it showed
An archive was pruned, all three disks were lost, and the cell was restored from that archive. It was then moved to three new nodes. `verify` called the untouched archive `NOT PROVED`, and `qgate archive` refused to add to it.

## Cause
The starting point is a proof of a note that the restore had lost. The cell moved before its chain had grown back to that note's index, and a node that has left may sign nothing beyond its leaving.

## Fix
None, and no test in the repository shows it. It takes the loss of all three disks between a `prune` and the archiving of its note, and then an early move. No record is lost.
