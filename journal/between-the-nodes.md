# What passes between the nodes

The second codec and the sweep's prefetching are gone: see [A turn's writes are one batch](a-turns-writes-are-one-batch.md).

## The problem

The peers' packets took 13.2% of [a full node's samples](capacity.md) in user code, and the sweeps 6.8%. No function stood out, and these machines have no hardware counters. We aimed at a third of that cost.

## How we counted

**Real nodes under callgrind.** They run about a hundred times slower, so a preloaded library slowed their clocks, sleeps and receive stamps by 140, and the plant sent a hall's flood as much slower. The fence was off, since the kernel's clock isn't slowed.
A long deadline alone didn't work: the sweeps and flushes have caps in milliseconds, and the nodes drowned in signatures. Factors of 50 and 80 still shed half the polls on a busy machine. SHA-256 is left out, since valgrind hides the processor's own instructions for it.

| for each request over three nodes, at 485148fe without LTO | instructions | misses in 32 KiB of code | misses in 512 KiB of data |
| --- | --- | --- | --- |
| All | 54,800 | 1,820 | 329 |
| The lines | 21,700 | 847 | 107 |
| Reading the peers | 11,700 | 251 | 63 |
| Reading the stations | 7,600 | 473 | 46 |
| Sweeps | 3,400 | 100 | 21 |
| Writing to the peers | 2,100 | 56 | 14 |

That run lost 5% of its polls, and its slow turns caused repeats by datagram that took 1,400 of the instructions. Across the rows, the follow-up of inputs took 8,300, postcard 4,200, prefetching 2,500, and the division of durations 1,900.

**The engine alone, with fat LTO.** The three engines of `cell/tests/hall` took 42 requests a turn, a fifth of them writes. That count is the same in every run, so we used it for each step.

**Two ways in one process.** Runs differ by more than most changes gain. So a patched node switched between ways by its clock, every 37 or 170 ms, and we sorted perf's samples by their times.

## What a request takes

| over three nodes | the model gate | qgate |
| --- | --- | --- |
| A write is hashed | for its link, which no follower checks | three times for its link, and four times to know its repeats |
| Its record is decoded | never | six times: as it enters each log, and as each applies it |
| Its outcome | is logged | is also told to both peers at once, and followed by a receipt |
| A relayed poll | two messages | two messages, of about 60 bytes together |

A turn sends each peer one packet in one TLS record. Each further step in the table keeps a promise, so we made the steps cheaper and removed none.

## What each change gained

These are the instructions of the changed functions for each request, in the engine alone.

| change | before | after |
| --- | --- | --- |
| A steady cell is followed up once for a turn's inputs, and not for each: calls | 5.9 | 2.1 |
| The same, in instructions of `follow`, `set_timer`, `announce_work` and `schedule_output` | 2,300 | 700 |
| Common messages are packed without postcard: encoding | 890 | 500 |
| Each is handled as it is decoded, with no queue of sixteen: decoding and moving | about 1,100 | 500 |
| Shares of the deadline in 64 bits, for each share | 40 to 60 without LTO | about 15 |
| A write's decoding is inlined, an unsettled write is found from the gaps between indexes, and two smaller steps: the whole engine | 9,500 | 9,060 |

The whole engine went from 15,700 to 9,060, and its misses of code from 355 to 242. Changes to the stations' and the controllers' sides landed meanwhile, and are part of that. **Its misses of data stayed at 80.**

Real nodes gained far less. These are alternating runs of b02fb4ee and 91eff0f2, which differ by all but the last row, on three EPYC nodes of two cores with thin LTO. Every answer was checked.

| | before | after |
| --- | --- | --- |
| µs for each request at one hall | 65.4; 65.4; 59.4 | 64.2; 63.5; 62.9 |
| At two halls | 39.1; 38.4; 36.4 | 37.1; 35.5; 38.3 |
| Polls lost there, % | 10.9; 9.4; 2.6 | 5.1; 0.45; 8.7 |
| Writes lost there, % | 0.32; 0.20; 0 | 0; 0; 0.12 |

The medians fell by 3%, which is within the noise. **We had guessed that time would follow instructions.** Those that we removed ran on warm data, and were probably the cheapest. The aim of a third is missed.

## Prefetching

Samples in user code of a node on one Intel core without LTO, summed over three runs. Each sum is good to about 1%.

| what is prefetched | a hall's flood | a normal day |
| --- | --- | --- |
| Nothing | 15,647 | 7,474 |
| Sessions, lines and sockets | 15,460 | 7,226 |
| Also the engine's state, except for packets | 15,553 | 7,510 |
| Also each message's cell, just before it is decoded | 15,327 | 7,529 |
| Everything, with packets read sixteen items ahead, as before | 15,753 | 7,659 |

So the engine's prefetching no longer earned its thirty methods, and they are gone. We didn't trace why [it once paid](cache-misses.md), and didn't measure nodes with hundreds of cells.
The sweep keeps its own: in a later trial its samples were 0 to 10% fewer with it.

## What didn't pay, or wasn't built

- **Sweeping the cells together** (c56c6627), so that they share the loading of the code. On a grid of 5 ms it gained nothing. On one of 20 ms the sweeps took a sixth less on a normal day, which is 1% of the user time, and no less in a flood, where one turn would bear them all.
- **Our first packed decoder** was no quicker than postcard, at 310 instructions an item. It returned each item through three nested enums, and each return was a `memcpy`.
- **A flavour of postcard that pushes bytes** would have saved about a fifth of the encoding, by our estimate. **Fixed widths** would have doubled a poll's bytes.
- **A leader's own replies without packing** would now save about 150 instructions a request.
- **Sweeping every 50 ms** would leave more outcomes in doubt after a power cut.
- **TLS** takes 5% of the user time in a flood and 8% on a normal day, of which the cipher itself has about a quarter. The rest is for each record, so only fewer packets or a record layer of our own would save it.
