# Outlines, states and lots

## Outlines

A thread of its own outlines each sealed segment: which writers and outcomes each block has, and what each address holds. The node signs both files, and `qgate verify` checks them. A hook in the sealer was the other option. The thread also covers old history, and can't delay a seal.

The first version outlined only whole segments. One event then made a search read all of its segment: 1.27 s for a hall's 3.46 million records. With a mask for each block, it took 0.33 to 0.49 s.

| Flood of one hall, on a loaded machine | The outliner's share of the nodes' CPU | The outlines' share of the disk |
|---|---|---|
| Polls and writes | 1.1% | 0.1% |
| Only writes | 4.6% | 0.6% |

After those floods a cell's state took 0.18 to 0.23 s, a hall's 0.67 to 1.45 s, and a cell's report 1.1 s. In a folder with about 24 million synthetic records of one cell, a state took 0.06 to 0.08 s, a search by outcome 0.26 s, and the report of an hour's lot 1.7 s. Nothing longer was timed.

## Long chains

`examples/synthesize.rs` filled one cell with 208 writes a second, of 10 random registers each, and a new lot every hour. Three release nodes without LTO shared 8 cores of a machine whose load was over 50, with the files in the page cache. The same run could take twice as long a minute later. These are the seconds of the whole command, over two or three runs.

| question | 24 million records, after | 240 million, before | 240 million, after |
| --- | --- | --- | --- |
| State at a time | 0.08 to 0.10 | 0.16 to 0.21 | 0.17 |
| Proof | 0.37 to 0.38 | 0.10 to 0.13 | 0.09 to 0.10 |
| Report of a lot with 750,000 writes | 1.6 to 1.7 | 3.7 to 4.4 | 2.1 |
| A register with one match, or a station with none | 0.08 to 0.11 | 0.28 to 0.35 | 0.27 to 0.33 |
| `--outcome in_doubt`, with one match | 0.11 | 8.4 to 9.2 | 0.32 to 0.42 |
| The lot's register, with a match each hour | 0.25 to 0.26 | 2.4 to 2.7 | 1.2 to 1.3 |
| The same with `--changes` | 0.54 to 0.55 | Over 40, when we stopped it | 3.5 to 3.7 |
| `--events`, with 266 or 2,521 lines | 2.2 to 2.4 | 22 to 25 | 30 to 35 |
| `verify` of one folder | 2.7 | Not timed | 25 |

A proof's time depends on its place in its segment. Each change had its own question:

- The search for doubts read every block that had ever had one. An outline now lists the doubts and their amendments.
- `--changes` gave up on outlines beyond 256 blocks, and skimmed every block as it looked back for old values. It now passes over a block whose writers touch only addresses that it knows.
- An outline had one mask of blocks for each writer, so one rare write cost eight blocks. It now has one for each range of addresses.
- A report resolved the write of every other lot's id. It now only skims those.

A real flood showed another fault. The outliner rested three times as long as each step had taken, waiting for a core included, so one cell had no outline at all after 43 s. A search of 3.45 million records took 0.87 to 1.2 s. With the rest counted from its CPU time, that took 0.32 and 0.33 s.

## Long chains again, and through the console

Three more changes, each timed once on the chain above:

- `--events` read several blocks for each amendment, of which that chain has one in 50,000 writes. An outline now names the block that settles each doubt. At 240 million records, 30 to 35 s became 4.3 s. That is 1.7 ms a line, which goes into decoding and hashing its block on one core.
- A new zstd context for each entry of an outline was 25% of a narrow search's samples, and 10% of a report's. It is now reused.
- `memcmp` was 6 to 9% of a report's samples, and left the top of the profile once empty names were kept from it.

We then made new chains with `synthesize --seed 77043` and `--seed 90211`, of 12.8 and 128 million writes. Three release nodes without LTO had their files in memory, and shared 24 cores with other work. Times, lots and indexes were drawn at random. The console's time runs from opening a link in Chromium to its first rows or its report, and it shows at most 100 matches. These are seconds over five runs, or two in the last three rows.

| question | 24 million, at a load of 90 | its console | 240 million, at a load of 35 | its console |
| --- | --- | --- | --- | --- |
| State | 0.11 to 0.31 | 0.16 to 0.37 | 0.12 to 0.38 | 0.26 to 0.37 |
| Proof | 0.25 to 0.49 | No page | 0.15 to 0.50 | No page |
| A register with one match | 0.10 to 0.18 | 0.14 to 0.30 | 0.21 to 0.34 | 0.24 to 0.42 |
| A station with none | 0.10 to 0.15 | 0.17 to 0.23 | 0.18 to 0.56 | 0.23 to 0.29 |
| `--outcome in_doubt`, with one | 0.12 to 0.20 | 0.18 to 0.26 | 0.24 to 0.44 | 0.29 to 0.36 |
| Report of a lot with 749,000 writes | 1.5 to 2.9 | 2.1 to 4.5 | 1.7 to 2.6 | 2.3 to 3.1 |
| The lot's register, with 18 or 171 matches | 0.24 to 0.45 | 0.42 to 0.76 | 1.3 to 1.5 | 1.8 to 1.9 |
| The same with `--changes` | 0.73 to 1.1 | 1.2 to 1.6 | 4.2 to 5.1 | 6.0 |
| `--events`, with 282 or 2,546 lines | 0.65 to 1.2 | 0.57 to 0.92 | 5.8 to 6.1 | 0.77 to 1.0 |

Each search gave the same lines as a copy without outlines. Each state had the values of a replay of the log, though most were marked as under way, since these chains give no deadline. All proofs verified, and one report of each chain had the log's counts.

The report misses its goal of 2 s. Its time depends mostly on its lot, whose every record it checks on one core. Decoding is 22% of that, so a second thread for it would gain little. `--changes` looks back for all addresses near its own, and we didn't get to narrowing that.

A script that floods a hall for 40 s, and scales the time of one search for doubts to a day, allows about 0.43 s. It failed in all five runs, with 0.79 to 3.8 s at loads of 33 to 115. The build from before these changes failed beside three of them, with 0.43 to 6.6 s. We had no quiet machine for it.

| `hall-flood` for 150 s, by `perf` | The outliner's share of the nodes' samples | The outlines' share of the segments' bytes | Writes that the busy machine lost |
| --- | --- | --- | --- |
| Polls and writes | 0.8% | 1.5% | 6% |
| Only writes | 1.2% | 1.5% | 1% |

Two floods of 180 s on a starved machine, which lost 49% and 85% of their writes, gave 1.3% and 1.9%. We didn't trace why the flood of only writes once gave 4.6%, so the gain can't be put down to these changes.

## Outlines in the archive

At first outlines stayed on their node, even after their segments had gone to the archive. A new disk therefore knew no value from before its first record, and neither did a node that had offloaded segments under 0.4.0. Once that was true of all three nodes, `state` left those values out for good.

| option | against it |
| --- | --- |
| Read the archive for each question whose answer has that gap | Every question replays all records since the disk was replaced, so it slows down for years. One new disk would also stop passing the question to its peers, which are quick. |
| Send outlines along when a peer catches up | It needs a new message, and helps neither an upgraded plant nor a reader of the archive. |
| Archive the outlines, and have a node that lacks the old values fetch them once | An archive without outlines must be read whole, once for each node. |

We built the last. The outliner takes the archive's last whole ledger to its own first record, one segment a second, checks every link on the way, and then outlines its own values again. It stores each segment's ledger, so a restart goes on from there. Until then the answer keeps its note, and the command asks the next node.

## What the tests of states found

A model of what the controllers received found one wrong value: a mask write under a unit id that may mean the same device as another. After the fix, 40 seeds gave 87,941 certain values, and none was wrong. A test of clocks showed that writes dated 1970 need a stretch of doubt.

## Connections that a controller opens

At first every passed connection ended what was known. A model that followed the manual then found that a controller with a time server never had a guarded lot. Leaving out all that a controller opens itself would be wrong, since it may fetch a recipe or hold a tunnel for remote service. The count of bytes doesn't help either, because a time server answers. So only its own UDP requests to the ports of DNS, NTP, SNMP traps and syslog are left out, and `qgate log` still shows them.

## Where a lot ends

A report that ends early hides changes, so in doubt a lot is longer. The first version ended a lot at a doubtful write of its tag. It also took a comment on an older lot for a new lot, if that lot lay before `--from` or was spelt in another case. And it missed drops that a cut node logged after the lot. A model found these on real nodes.
