# Torn sectors, and sealing in turns

The figures come from a 32-core virtual machine at load averages of 20 to 60, with ext4 on virtio.

## No write beside flushed data
A disk rewrites a whole 4 KiB sector to change 512 bytes of it, and a power cut can destroy that sector. Version 0.2.0 packed eight batches
into one, at the same moment on three nodes. In 12 power losses of all three, with every sector in flight destroyed, it lost forwarded writes
in each of three runs. The new layout was clean in each run.

The log was only the first of five places:

| file | options | choice and cost |
| --- | --- | --- |
| Log | Whole sectors, or two sectors written alternately so that one always holds the old batches | Whole sectors. Both write 4 KiB a flush, and the second only saves room in files that are reused anyway. A normal hall's node goes from 0.9 to 3.0 MB a second, or from 28 to 95 TB a year. With the new loops it flushes more often, and writes 3.7. |
| `tail` | Replace it at each flush, or pad | Padding, which keeps one flush. The synced mark starts the next sector, so tearing it loses nothing. |
| Segment | Keep the partial sector in the tail, or pad each block | Padding, at 2 KiB a block or one byte a write. Readers need no overlay. A growing segment of 0.2.0 is copied once. |
| Heads | Pad each append, or replace the file | Padding would add 12 KiB to each block of about 70. Heads now wait in the tail, and 48 at a time go into a new file, which also makes them durable. |
| A witness's file | The same | Spaces after each round's last line. Thinning removes them. |

Opening a tail used to write again whatever followed its last mark. After a power cut that took only the mark, those bytes were confirmed.
Such a tail is now replaced. Salvage also rewrote a segment in place.

If padding counted in full towards a round of sealing, a normal hall would seal every 6 s and not every 18. It counts a quarter, and the pool keeps 24 files.

**A wrong guess.** The campaign first destroyed each sector in flight with a chance of one half, and 0.2.0 passed 16 faults. One whole copy
out of three is enough to recover, so the tears have to come together, as they do when three machines share a supply.

## Sealing in turns
A cell's nodes have the same log, so they began each round together and sealed 42 cells back to back. A random delay would still overlap
at times, and asking the peers would need messages. Each node now takes every third second of the wall clock, by its name's place in the cell,
and spreads its cells over 800 ms. A sealer that is 32 MiB or 3 s behind stops waiting. In 30 s of flood, each sealer used about 1,100 ms of CPU in its own seconds and 150 in the others. The machine was too busy to show what this does to the tail.

## Memory
The engine already frees its records after 2 MiB, so only the store holds the unsealed log. But each round gave every cell a new buffer of a new size.
A cell now keeps its buffer, and the sealer copies one cell's records out at a time.

| a hall's flood | peak MiB of the three nodes |
| --- | --- |
| Before, 130 s | 130, 144, 131 |
| After, 130 s | 98, 95, 92 |
| After, 400 s on a machine so busy that the nodes flushed as little as 120 times a second | 128, 135, 139 |
| The store alone at that rate, 40 s (`examples/load.rs`) | 33 |

A counting allocator then showed 33 MiB in use where mimalloc held 86. In one flood of 180 s, with the new loops, each node got another allocator:

| allocator | peak MiB | CPU seconds |
| --- | --- | --- |
| mimalloc 3 | 136 | 259 |
| mimalloc 2 | 112 | 260 |
| mimalloc 3 up to 64 KiB, and the C library's above (chosen) | 97 | 249 |

Purging at once saved about 20 MiB, but has the event loop give pages back. With the chosen one, `log` and `verify` are no slower, and the
nodes peaked at 352 MiB together in ten minutes of flood, none above 118 when last sampled. They still grew by about 20 MiB in that time, for [a reason that we found later](flush-schedule.md#memory).
