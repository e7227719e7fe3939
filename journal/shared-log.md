# One log for all cells, in zero-filled files, cut by checkpoints

## Problem
Every write waits for a flush on two nodes, and a node guards up to hundreds of cells. A prototype
timed writers on one disk, each with its own file and 1,000 bytes a flush (p50 / p99.9 in ms):

| writers | append + `fdatasync` | zero-filled + `fdatasync` | zero-filled, `O_DIRECT` + `O_DSYNC` |
| --- | --- | --- | --- |
| 1 | 0.25 / 1.0 | 0.17 / 0.6 | 0.15 / 0.5 |
| 27 | 1.5 / 5.1 | 1.1 / 3.2 | 1.1 / 2.8 |
| 1,140 | 60 / 245 | 52 / 81 | 42 / 247 |

The disk topped out near 23,000 flushes a second. On twelve one-core machines an append took
0.54-0.90 ms, and a write into a zero-filled file 0.11-0.18 ms. So a log for each replica uses up the
whole deadline, and files must be filled beforehand.

## Direct writes: built, measured, dropped
They came back later for the sake of bytes, and the memo's mutex went: see disk-path.md.

The table favours direct writes a little, so commit 910ac1d has them. The `load` example, 42 cells at
16,600 writes a second, three alternating runs of 8 s on a machine and disk busy with other work:

| | p50 flush, µs | p99.9, ms | the sealer's share of a core |
| --- | --- | --- | --- |
| buffered + `fdatasync` (kept) | 217, 226, 249 | 6.4, 8.5, 17.2 | 4.9, 4.8, 5.3% |
| `O_DIRECT` + `O_DSYNC` | 246, 233, 259 | 10.3, 10.0, 7.5 | 8.0, 7.7, 8.7% |

The tails are the other work's. One system call in place of two was no faster, probably because this
disk has no forced unit access, so that the kernel still waits for a write and then for a cache flush.
The sealer also had to read the log back from the disk. With the disk quieter, the kept version gave
p50 164 µs and p99.9 1.1 ms.

## Quiet cells and reused files
A file can't be reused while it holds the only copy of some cell's ballot or last records. We weighed,
without building them, copying such state forward at the head of each file, which puts work on the
flush thread, and a state file for each cell, which costs a flush for each. One checkpoint, written by
the sealer from its own replay of the log, does neither. It also covers a cell that left the plant file,
with no code for that case.

Every start writes a checkpoint with a new random run number and begins a new file. Nothing is ever
written behind a torn tail, so there is no tail to erase, and no part of one can revive.

## Torn or damaged
A batch is begun only after the one before it is flushed. So any whole later batch proves that a bad one
was flushed, and with none the bad one may be torn, whatever holes it has. Batches start on 512-byte
sectors, which makes the search for a later one cheap. That wastes half a sector a flush.

This leaves the last batch, where the two can't be told apart from the disk. The boot memo decides that
case after a crash of the process, and after a power cut the node recovers anyway.

## The boot memo
- It's named for the plant and node, not for the folder. Named for the folder, it would still vouch for
  folder X after the node had run and made promises on folder Y.
- The first draft stored the run after the new checkpoint, so a kill between the two cost a recovery.
  The memo now names the next run beforehand. The crash test checks the boot number at every flush.
- Notes go in a ring, not a table keyed by hash, in which a collision could lose a write still in flight.
  A lock-free ring for several loops was dropped on paper: a thread paused for a whole lap could overwrite
  a newer note and leave an older one standing. The ring has a mutex.

## Testing crashes
The test program defines `fsync` and `fdatasync` itself. Before each flush of a node's life it builds
what a kill would leave, what a power cut would, and what one would that kept only the folders' changes,
then opens each. This needs no hook in the product and no root, and covers the histories' flushes too. It
found no bug. It does fail when the flushes of the log's folder, or of a history's tail, are skipped.
