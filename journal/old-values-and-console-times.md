# Old values, long exports, and how long the console takes

## Old values and exports
A search for changes looked back one segment, which is about two hours of a cell. It now reads back in doubling steps until it has
each value. A block is first skimmed without its hashes, and read in full only if it writes an address whose value is still unknown.
The worst case is an address's first write, which skims the whole chain. For a cell's day of 5.7 million writes that took 0.9 s on one
core and 0.2 s on 32. The feed still stops after one segment, so that one cell doesn't hold up the plant's lines.

An export states each address's earlier value at its first write, and carries the cell's tags. No signature covers either, and the
check says so. The reader compresses records as it goes. That day's export has 3.1 GB, was written in 18 s with 19 MiB of memory,
and was checked in 13 s with 400 MiB.

## The console
These are seconds in Chromium, on the plant of `crates/tools/audit/examples/plant-search.sh` with twelve minutes of history. All nodes
shared 32 cores with other work, at a load of about 70, and each figure is one run. A run at a load of 100 took up to five times as long.

| | 4 cells, before | 4 cells, after | 380 cells, before | 380 cells, after |
| --- | --- | --- | --- | --- |
| The newest 100 writes | 0.2 | 0.2 | 0.9 | 0.9 |
| "Show more" | 0.3 | 0.4 | 1.0 | 1.0 |
| One station's newest 100 | 0.2 | 1.0 | 1.9 | 0.8 |
| Denied writes, of which there are none | 0.1 | 0.3 | 1.9 | 1.4 |
| The newest 100 changes | 0.3 | 0.4 | 8.1 | 2.9 |
| Ten minutes of one station as CSV | 0.3 | 0.5 | 7.4 | 2.9 |
| A search with one hall killed | 0.2 | 0.5 | 0.9 | 1.4 |
| A search with one hall paused | 6.4 | 3.5 | 6.5 | 4.4 |

Nothing was changed for the CSV, so its row shows how large the noise is. Two gaps were worth mending:

- Each cell was read back until it had 100 matches of its own, so a search for something rare showed nothing until it had read the
  plant's whole history. At 1.9 s for twelve minutes, a day would take four minutes. The console now asks for the last minute, then the
  quarter of an hour before it, and so on, and shows rows as they come. A small plant pays for the extra requests.
- A search waited 1.5 s for each of a silent cell's three nodes in turn. They are now tried at once. Skipping them untried would save
  another 1.5 s, but a busy node can miss a report and still answer a search.

The figure "Dropped" came from the log and the problems from the nodes' counters, so without a quorum one page said both 0 and 1,022.
The figure now shows the larger, with the log's count beside it.
