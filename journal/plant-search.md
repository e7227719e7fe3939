# Searching the whole plant

## Problem
An auditor's questions are about a station or a night, and not about a cell. `qgate log` took one cell, and printed text as it went, so nothing else could use its results.
It also gave an empty answer in cases that weren't empty: a name in the wrong case, a typo, and writes that were only counted.

## Choice
A search is a stream of items: entries, gaps and positions. An entry is a record's body with what the rest of the chain says about it. A folder yields the stream, and so do a plant's nodes, which send it as JSON.
`log`, `feed` and the console only consume it. Three things followed from that shape at little cost.

- Every entry and every block advances a position. So a node that fails in mid-answer is replaced from the same record, and following a chain is a search repeated from the last position.
- Whatever an answer may lack is an item too. The list grew as we looked for others of the kind: counted writes, vendors' functions in a search by address, the ends of an export, a node without a quorum, and `40001` typed for register 0.
- Cells are merged by time, on the node and again in the command, with a block of each cell in memory.

We first meant to merge the nodes' `jsonl` lines. That would have needed a second parser for our own output, and it has no place for positions. We didn't build it.

## Retries
The label must not depend on the search, so it may look only a bounded way back: 10 s and four blocks. "The first attempt" taken recursively has no such bound, since a station can retry for ever.
The format's `resendable` flag turned out to be no use to readers. A client that reads with id 1 and writes with id 2 on each new connection sets it on every write, so only a missing answer is evidence of a retry.

## Counted writes
A block's scope has the time when a count began and not when it ended, and changing that would make old blocks fail their check. A search for the middle of an outage would pass over the block.
A count is logged after its end, behind a backlog of bounded size, so a search also reads a block if one of the 64 before it, or the next, reaches its time. While the clock runs forwards that is one more block.

## Numbers
All are from a shared 32-core machine at a load of 60 to 150, so compare CPU times. The chains are synthetic, in record format 2, and read from the page cache.

One station's 8,514 writes in ten minutes of a hall's 43 cells, which hold 3.2 million records, on one core:

| | CPU |
| --- | --- |
| First version (e9c8889) | 2.4 s |
| Each block's outcomes read once and kept, writes skipped by their first byte, and retries worked out only for a write that is like an unanswered one (deef060) | 1.3 s |
| Of that, rebuilding and hashing the records | about half |

We had guessed that SHA-256 would dominate. It was 13%. Decoding was 42%, because outcomes and retries each parsed three blocks for every page.

The same question over 380 cells on 27 running nodes finds 75,240 writes. It costs the nodes 7 to 11 CPU seconds together, which is 0.3 to 0.4 s each on two threads, and the command about 1.1 s.
It took 2.4 to 13 s on that machine, where searches at nice 19 got little of any core. On a quiet machine of the same size it takes 0.71 to 1.28 s, with a median of 0.81 s in 15 searches (`crates/audit/examples/plant-search.sh`).

Then we timed one cell at 10 and at 100 million writes, on eight threads:

| | 10 million | 100 million |
| --- | --- | --- |
| `verify` | 0.66 s, 24 MiB | 8.0 s, 38 MiB |
| One register in ten minutes | 0.06 s | 0.14 s |
| The same with `--changes` | 0.11 s | 0.21 s |
| The newest 100 lines | 0.01 s | 0.04 s |
| An export of ten minutes | 0.39 s | 0.50 s |
| One station, or all events, in the whole chain | 1.7 to 2.3 s | 23 to 34 s |
| A mistyped controller in ten minutes | 3.2 s | 21 s |

The last row was the worst gap: a small question whose cost grew with all of history. Without a plant file, only the chain can say which names exist, and we had read all of it to be sure.
Now the name must be in the searched range or in the newest four segments, and the error says that `--plant` can decide. That takes 0.3 s at 100 million.
Searches without a time stay linear. An index of stations and events in each block would cure that, at the price of a new format.

A whole listing of 2.8 million writes as `jsonl` had become slower in CPU time, and a quarter of that was spent in the allocator's locks:

| | wall | CPU |
| --- | --- | --- |
| 36dc325 | 3.5 s | 12 to 15 s |
| Entries made on all cores and freed on all cores (d093137) | 3.3 to 3.8 s | 15 to 18 s |
| Freed on one thread, and each line's values allocated once (2c77799) | 1.9 to 2.5 s | 8.5 to 8.9 s |

One register in that whole chain takes 0.5 s, against 0.37 s before, and 57 MiB against 12.

## Tags
A list is read where the log is printed and never enters the chain, so a mistake in it can be mended afterwards. `40001` is a valid address on the wire and also the usual name of register 0, so the column's title must say which is meant.
Of 69 variants of one list as spreadsheets save it, one was misread in silence: a non-breaking space stayed in a name, which nobody could then type. Nineteen are refused with their line.

## Uploads to a bucket
SeaweedFS 4.18 and MinIO 2025-01-20 both take an upload without a checksum into a locked bucket, so neither shows the refusal that started this work. A stub server checks the header instead.
MinIO showed another fault. When two nodes uploaded one segment at once, the second one's connection was reset on each of its three attempts. We took that for an early 412 under a body that was still going out. With `Expect: 100-continue` both succeed, and the bucket holds one version of each of 36 objects.
