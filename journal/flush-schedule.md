# One flush schedule for the node

The figures come from 12 cores of a virtual machine whose other cores and disk were busy, so a flush took 0.25 to 0.5 ms. Runs alternate, and each figure is one run.

## The problem

Each loop had its own flush gap, and only one batch under way. A normal hall flushed far more often than in 0.2.0, and each flush wears 4 KiB.
On a slow disk the loops took turns, so a write waited for up to three flushes.

Now a loop hands over a batch in every turn, and the store decides when to flush all that have gathered.

| a hall | a gap for each loop | one schedule |
| --- | --- | --- |
| Flushes in a normal run of 4 s | 10,600 to 12,500 | 6,200 to 6,800 |
| The flush threads' cores in it | 0.30 to 0.33 | 0.18 to 0.24 |
| Its p50 with the same rule for turns, ms | 1.9 to 2.5 | 2.0 to 2.6 |
| A flood's p50 with that rule | 2.5 to 4.1 | 2.2 to 2.5 |
| With 5 ms disks and 8,000 writes a second, p50 | 21, 22 | 10, 12, with turns of 0.2 ms |

With the shorter turns of commit 84c07b3, the normal p50 is 1.8 at 6,400 flushes, and the flood's is 1.7. The model gate took 0.83 and 1.06, so both targets are **missed**. **We had taken the flush gap for the largest part of the median, but the turn's gap mattered as much.** It grew with the flush's cost, and is paid five times.

## Which rule

These come from a queueing model of three nodes, and weren't built. It has 2,800 writes a second, and one flush in a hundred stalls for up to 4 ms.

| a flush begins | flushes a second | wait for two copies: p50; p99; p99.9, ms |
| --- | --- | --- |
| 2 ms after the last | 503 | 1.37; 2.3; 2.4 |
| Every 2 ms, on all nodes at once | 501 | 1.37; 2.4; 2.4 |
| Every 1.5 ms on two nodes at once, and every 5 ms on the third | 507 | 1.17; 2.0; 4.2 |
| At four writes on two nodes, and every 5 ms on the third | 537 | 0.93; 2.9; 4.2 |
| **At six writes, or 3 ms after the last** | 490 | 1.10; 3.1; 3.3 |
| At five writes | 574 | 0.91; 2.9; 3.2 |

A lazy third copy gains under 0.1 ms over counting, and no longer hides a stall of one disk. A gap at the leader's batch has the second row as its best case,
since every node leads some cells. Counting needs no agreement between nodes, and its wait shrinks in a flood.

We tried to learn from the flushes whether stations were waiting for their answers, so as not to wait for writes that can't come. On a fast disk that
evidence is too rare, and 1,000 writes a second got 740 flushes. The loop's own sign of overlapping requests decides instead.

Flushes also begin at least two flush times apart, and further once one takes over 0.3 ms. Thinning them from 0.2 ms saved the flush threads of nine crowded nodes
0.2 of their 0.95 cores. But the loops then used that much more, and the median rose by 0.6 ms.

## Who flushes

Both alternatives were built far enough to measure, with turns of 0.2 ms.

| | one log and a thread (kept) | a log for each loop (d7788c5) | the loop submits through io_uring (21ae0f5) |
| --- | --- | --- | --- |
| A flood: p50 | 1.5 to 2.5 | 1.8, 1.9 | 1.4, 1.5 |
| Its cores | 4.5, 4.5 | 4.7, 4.7 | 4.0, 4.2 |
| A normal hall: p50 | 1.7, 1.8 | 1.6, 2.1 | 1.7, 1.9 |
| Its flushes a second, on three nodes | 1,420 | 2,670 | |
| 5 ms disks: p50 | 10, 12 | 18, 24 | 13, 13 |

Two logs queue behind each other at one disk. Submitting from the loop saves about 8% of a flood's CPU, **but a frozen disk blocks the call**.
A C program made direct writes with `O_DSYNC` over a filled file, on ext4 on a loop device, under Linux 7.3. Each fault lasted about 2.1 s. This is its longest submitting call:

| | the file system is frozen | the device is frozen | the same, while the journal has work |
| --- | --- | --- | --- |
| `io_submit` | **2,119 ms** | 1.4 | **2,110** |
| With `RWF_NOWAIT`, which refused every write | **2,119** | 0.7 | **2,106** |
| io_uring | 1.9 | 1.5 | **2,106** |
| With `IOSQE_ASYNC` | 0.4 | 0.3 | 0.1 |

In the last column, the kernel's stack showed `ext4_file_write_iter` updating the file's time, and waiting for the journal in `do_get_write_access`. In the first, `aio_write` in `fs/aio.c` calls
`kiocb_start_write` whatever the flags, as `io_uring/rw.c` did before Linux 6.12. `IOSQE_ASYNC` is safe only because it hands the write to a thread, which is what we have.
**A wrong guess:** [disk-path.md](disk-path.md) said that io_uring doesn't block, and the first two faults seemed to confirm that.

So a flush still costs its thread about 0.1 ms of CPU, nearly all in three sleeps and the device's doorbell. The normal day's saving comes from fewer flushes.
A flood flushes as often as before or more, and its flush threads take 0.5 cores against 0.4.

## Sealing

Log files were already reused, so zeros are written only until a node has about 18 files. After that, sealing takes 1.6 µs of each node's CPU for a write, and its profile is flat.
A seventh of it had been `memcmp` on empty station names, whose dangling pointer takes a slow path.

## Memory

Nodes grew by 20 MiB in a long flood. Counting the live bytes by size showed no leak. Each cell's buffer of unsealed records doubled whenever a round was late, shrank only
at a quarter, and left holes in the C library's heap. One late round took a node from 99 to 111 MiB. The records are now in pieces of 16 KiB, which go to the sealer without a copy.

Searches are a second cause, which isn't mended. Idle nodes with ten minutes of history grew by 30 MiB over their first two searches of every cell, kept that, and grew little in four more.

## Ten minutes of flood

Commit 84c07b3 ran a hall's flood on four cores a node, with a search of every cell each 20 s and new rules each 30 s. The simulators shared their cores with other work, at a load average of about 60.

| | result | target |
| --- | --- | --- |
| Writes lost | 30,411 of 9,955,694, and 0.8% of the polls | None: **missed** |
| A second's slowest write, with a seal and without: median; 90th percentile | 19.3; 42 ms and 19.2; 37 | No slower: met at the median |
| Writes lost in such a second, on average | 64 and 32 | |
| Peak memory of the nodes | 119, 116 and 120 MiB, from about 70 in the first minute | 128: met |
| One node's flushes, and what it wrote | 1,220 and 6 MB a second | |

At least three fifths of the loss came while a separate program's flushes on the same disk stalled for 30 to 94 ms, mostly as other work wrote a gigabyte a second. Over a quarter came with a quick disk, and the small losses that we looked up were
`controller_busy`. We suspect starved simulators, but that is unproved, so the run must be repeated on an idle machine. On a normal day, a node flushed 450 times and wrote 2.1 MB a second.
