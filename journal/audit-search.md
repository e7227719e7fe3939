# Searching by time, and folding in late outcomes

## Problem
An auditor asks about ten minutes out of years. Times in a chain aren't ordered, since they come from three wall clocks that can step, so a binary search can miss writes.
And a write's outcome is a later record, which an amendment can replace days later. Printing in one pass would have to hold every line after the first `in_doubt` until the chain's end.

## Choice
Each block states its earliest time, its latest time, and the lowest index that its outcomes name, and each segment ends in a table of these. A search reads the tables, 9 KB for each million records.
It decodes the blocks whose times overlap, and for their outcomes the next block and the rare ones that reach further back. So a block's lines depend on no state from the block before, and are made on all cores in constant memory.
The price is that a full listing decodes most blocks twice. `verify` checks the tables, or a forger could hide records from searches without touching a hash. We built no other option.

`qgate log` on eight cores of a busy machine, from the page cache, process start included. The chain is a flooded cell's, with a step back of an hour about every 5 million writes.

| | 10 million writes | 100 million |
| --- | --- | --- |
| Find and print one second | 11 to 17 ms | 15 to 21 ms |
| One register of one controller in ten minutes, which hold 262,000 writes | 35 to 97 ms | 37 to 119 ms |
| The same, median of the last and calmest seven runs | 38 ms | 39 ms |
| All of those ten minutes as `jsonl` | 0.3 s | 0.3 s |
| The whole chain as `jsonl` | 8.5 s, in 43 MiB | not run |

Every table is read, so the cost does grow, by about 2 ms for those 163 more segments. A cell's year at the plant's normal rate is some 4,000 segments.
From an archive of 10 million writes in SeaweedFS over HTTPS on loopback, the question about one register took 0.3 s.

## Retention
An archive has the same files as a node, behind one small interface, so every command reads both. For S3 we took `rusty-s3` to sign and `ureq` to send, which [`reqwest` later replaced](one-of-each.md). The commands are synchronous, and credentials come from the environment alone.

A node's folder says which segments it has released, but anyone can write that file. So `verify` exits with 2 on such a folder unless it's given the archive or told to skip it, and it never follows a location that the folder names.
