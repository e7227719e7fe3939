# Fewer bytes, flushes and cycles on the way to the disk

All figures come from a 32-core virtual machine that was busy with other work, at load averages of 40 to 140. Its disk is virtio with ext4, mounted
with `discard`. Runs alternate. Trust the ratios, and read every tail and wall time as noisy.

## Problem
In a normal hall each node wrote 175 TB a year, 70 times what it keeps. The store's threads took over 4 µs for each write, and a restart with 420 cells took 2.4 s.

## The roofline
| for one node | unavoidable | commit 36dc325 |
| --- | --- | --- |
| Bytes in a normal hall | 210 of log and 35 of history for each write, and half a sector a flush: about 0.9 MB a second | 5.5 MB: a page or two for each flush |
| System calls for a flush | A write and a flush | The same |
| Work to seal a record | Pack it once | Read it back, check a CRC, copy it twice, hash it twice, pack it twice, unpack it |
| Flushes to seal a cell | The segment and the tail | Those, the tail's folder, and a freed block, eight times as often |

## The cheapest flush
A C prototype wrote 1,024 bytes into a zero-filled file 1,500 times, and woke its caller through an eventfd. Two runs:

| | p50, µs | the process's CPU, µs | context switches | bytes counted |
| --- | --- | --- | --- | --- |
| A thread, page cache, `fdatasync` | 325, 327 | 191, 186 | 4 | 262,144 |
| A thread, `O_DIRECT`, `fdatasync` (kept) | 417, 276 | 199, 129 | 4 | 1,024 |
| A thread, `O_DIRECT` and `O_DSYNC` | 389, 305 | 207, 174 | 4 | 1,024 |
| No thread: `io_submit` with both | 279, 248 | 69, 68 | 1 | 1,024 |

The 262,144 is not what reaches the disk. Filling a file in large pieces makes large folios, and `/proc/PID/io` counts a whole one each time that it's dirtied.

`O_DSYNC` gains nothing, since this disk has no forced unit access. Submitting from the event loop looks far cheaper, but a kernel worker then issues the
cache flush, and its time isn't counted. We didn't build it into the store, for a reason of safety: `io_submit` blocks when the file system's journal does, and a
stalled disk must never stop the loop that sends heartbeats and polls. io_uring doesn't block, but containers and some distributions forbid it, so the thread would have to stay as well.

Direct writes had been tried and dropped once (see shared-log.md), because the sealer then read the log back from the disk. That trial counted time, not bytes.

## Each change
The `load` example, for the store alone. "Busy" is 100,000 writes a second in 42 cells. Each cell of the table is before and after, over two runs each.

| change | gain |
| --- | --- |
| Direct writes, and payloads handed to the sealer in memory (af99b42) | 0.75-0.92 MB a second at a normal hall's rate and 540-800 flushes a second. CPU when busy: 44% of a core before, 41-50% after, so no gain that we could measure. |
| Rounds of 16 MiB, no second hash, one pass over each record, no copy of the state (f397d0e) | CPU when busy: 42-44% to 27-29%. With 420 cells and 60,000 writes, counting both changes: 57-67% to 30%. Peak memory: 61 MB to 35-40. |
| Checkpoints appended to the tail, and cells opened and closed eight at a time (69e3b5c) | No CPU. With 420 cells, opening after a kill: 830-1,130 ms to 250-390. Closing: 810-1,090 ms to 50-260. |
| One writer, so no lock on the memo and no rest between flushes | Too small to see here. The lock was three uncontended pairs of atomic operations for each write. |

Twenty-seven stores on the one disk, each with 16,600 writes a second and flushes 3 ms apart, two runs:

| | cores | flush p99, ms | flush p99.9, ms | discards |
| --- | --- | --- | --- | --- |
| Before | 3.6, 3.9 | 13.7, 15.5 | 21, 26 | 19,800, 19,200 |
| After the first change | 3.4, 4.4 | 17.2, 10.7 | 49, 17 | 18,600, 21,100 |
| After the second | 2.7, 2.9 | 12.4, 11.1 | 19, 16 | 8,700, 9,100 |
| After all | 2.9, 2.6 | 10.4, 8.4 | 19, 14 | 8,800, 9,000 |

Whole nodes in a normal hall, counted at a loop device under a journalled ext4, wrote 1.0 MB a second each, which is 31 TB a year. That device is slow, so
the nodes flushed less often than on a fast disk. Each further 1,000 flushes a second add half a sector each, or 8 TB a year.
A disk with sectors of 4,096 bytes still writes a whole one for each flush, and so may the flash behind an emulated small sector.

## The unsealed log, held once
The engine kept every record until it was sealed, and so did the store. Larger rounds would have made both copies eight times as large.
But the engine needs old records only for a peer that lags, and the store can serve any record that it has flushed: it seals a cell when a peer asks for it.
So the store now lets the engine free its records after each 2 MiB, whether or not they are sealed. A peer may lag just as far as before without having to fetch.

The store no longer copies its state for a round either. It takes the checkpoint first, without the committed records, and then moves each cell's records out.
That opened a hole: a catch-up may have taken a cell's records and failed to flush them, and a second flush would then succeed with nothing to do.
So a history that has failed once stays failed, and a round checks every cell before it writes its checkpoint.

## Restarts
We expected parsing to be the cost. `strace` showed one rename of 9 ms for each cell. A tail that ends in unflushed signatures was written afresh at each start,
and the old file's block was discarded on the spot. Those bytes are now written again in place, which is all that a failed flush calls for.

With 420 cells under load, a node was up 0.8-1.2 s after its start, against 1.5-8.7 s, in six restarts each. Opening the store takes 0.2-0.4 s of that. Most of the rest comes before it, in loading the plant file and keys.

## Catch-up
For 20 million writes, hashing was only 15% of the fetching threads' time, and the profile was flat. Each block had a new thread, which faulted in fresh memory.
Lasting threads, which also check the signatures (11e0a70), took the three nodes' CPU from 28-30 s to 25. Catch-up gives way to all other work, so
its wall time here says little: 15-17 s before, and 13-18 s after.

An empty node with 420 cells opened a TLS connection to the third node for each cell. It now keeps one, and was up after 3.3, 4.7 and 16.6 s, against 5.1 and 11.7 s.
The slow run came while other work held up the disk. Cells are still fetched one after another from each peer, with about four flushes each. That is the next thing to change.

## Wrong guesses
- Parsing the log's entries is the sealer's largest single cost, and we took that for cache misses on another core's payload. Copying each payload first changed
  nothing: 934 and 923 samples before, 899 and 904 after. We didn't find the cause.
- We had planned to write whole blocks as they fill, between rounds. On paper it packs just as many records twice, because that depends only on how often a round cuts a block.
