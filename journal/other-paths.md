# The console, search, verify, catch-up and restarts at ten times their size

All figures come from eight cores of a 32-core virtual machine, which compilers and simulations shared at load averages of 20 to 170.
Runs alternate. Trust CPU time, memory and ratios, and read wall times as noisy. "Before" is commit ed24247, and "after" is d1ba9e4 unless another is named.
The chains come from the `synthesize` example. Both versions of each command printed the same bytes, and `verify` passed after each series of catch-ups.

## A watched console
The benchmark's flood lasts four seconds, and that hid most of the cost, since the plant's page counts the last minute. So we ran 66 s of a hall's
16,600 writes a second, without polls and with the data in memory. Each node was asked each second for its metrics, the plant, a cell and that cell's last 100 writes.

| three runs each | before | after |
| --- | --- | --- |
| Cores for the admin ports of all three nodes, in the last 20 s | 1.23, 1.18, and 0.48 when starved | 0.24, 0.25, 0.23 |
| Peak MiB of the largest node | 234, 239, 189 | 90, 93, 96 |
| The slowest answer with 100 writes, s | 2.3, 2.1, 4.3 | 0.16, 0.46, 0.38 |
| The greatest age of the counts, s | 5.9, 7.1, 19.3 | 4.1, 5.7, 5.6 |
| Writes lost, of 1.1 million | 68,705, 9,941, 156,131 | 0, 152,127, 189,358 |

Unwatched, one run of 30 s took 67 MiB and lost 109,797 writes. **So the last row measures the machine, and the effect on p99.9 is not shown here.**

There were three causes. We fixed them in one commit, so their separate gains are unknown.

- Every query replayed the whole write-ahead log from the disk, for all cells. A node now copies one cell's unsealed records from the store's memory.
  Taking the history's lock would have been simplest, but a search would then wait for a stalled disk, so the records that are being sealed stay visible instead.
  A thread of the store makes the copy, because a search runs at nice 19 and could be preempted while it held the sealer's lock.
- Every count read its whole minute again, or ten for a cell's page. It now continues from the first write whose outcome may still change.
  That one rule covers pending writes and those in doubt. Stopping at the first pending write, as `--follow` does, would have frozen the counts of a cell without a quorum.
- A search opened all its cells at once, as the next section explains.

Over half of what is left is the plant's page, which still decodes each cell's newest block for every count. Skipping that would save perhaps 1% of a flood's CPU, and we didn't build it.
We had suspected the event loop's snapshots, but they were under 0.2% of the samples.

## Searching many cells
Merging by time needs the next entry of every cell, and each waiting scan held about 3 MB of decoded blocks. A command also used only one core once it had more than a few cells.
Now a cell is read in slices, which free their blocks when they end, and a command reads the slices of different cells on all its cores.

| 40,000 writes in each cell | before | after |
| --- | --- | --- |
| One station in 42 cells | 1.6-1.7 s, 113-130 MiB | 0.46-0.62 s, 50-52 MiB |
| One station in 420 cells | 15-21 s, 1,213-1,273 MiB | 4.3-5.9 s, 76-79 MiB |
| The last 100 writes of 420 cells, one run | 2.1 s, 505 MiB | 0.56 s, 47 MiB |
| Every write of 42 cells as `jsonl` | 7.5-9.3 s, 5.8-7.3 CPU s, 231 MiB | 6.3-7.6 s, 7.0-7.9 CPU s, 155-167 MiB |

The last row is the price: a slice of a full listing is one page, so the blocks around it are decoded again, for 8 to 21% more CPU.

A search still costs about 0.6 µs of CPU for each write that it reads, and its profile is flat, with SHA-256 at 17%. A block names its stations in a few bytes, so a search could pass over
most blocks without rebuilding them. We didn't build that, because someone could then hide a write from a search by editing those bytes, and no link would show it.

## Verify
Its time is linear: one folder took 1.1 s for 10 million writes and 10.1 s for 100 million, in under 40 MiB. But three folders cost three times as much, though their blocks have the same bytes.
Each distinct block is now decoded once. Three folders of 10 million writes took 4.8-5.8 s and 15 CPU s before, and take 1.3-1.5 s and 4 CPU s. With 100 million, one run each took 55 and 14 s.
Memory still grows with the cells, since every copy's tail is open at once. Three folders of 420 cells took 585 MiB.

## Catch-up
One long chain had been [shown to be linear](sealing-and-catch-up.md#catch-up). Many short ones were the slow case. With 420 cells, one thread fetched them all, and it ran for
2 s of the 24. It waited for a core for 8 s, and otherwise for flushes and round trips. Here an empty node joins under 2,800 writes a second, with 5,000 older writes in each cell:

| seconds until it's up | 42 cells | 420 cells |
| --- | --- | --- |
| One thread for each peer | 3.6, 3.7, 3.6 | 21, 26, 27 |
| Four (34a07b2) | | 6.9, 10.5, 12.4 |
| Four, of which one receives at a time (5b62d89, kept) | 2.5, 2.4, 2.6 | 13, 15, 23 |

The faster one lost. It quadruples the history that a live packet can queue behind, from 5 to 20 ms of a 100 Mbit/s link, and the threads that check blocks.

## Restarts
Under the same load, a killed node was up again after 0.5-0.9 s with 42 cells, and after 0.95-1.5 s with 420. Ten times the cells cost about twice the time, so we changed nothing.
With 420 cells, each event loop took over half a core at that light load, on these crowded cores. Its profile was flat, with `Replica::advance` and what it calls at the top.
