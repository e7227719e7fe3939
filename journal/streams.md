# One stream for the steady cells

## The problem

A write took 36 to 44 µs of user time, where a bare gate with the same chains and quorum takes about 10. The counts pointed at
structure: 10 messages between peers, 10 passes of `Replica::advance` and 45 look-ups in a map for each write.

## The roofline

Two halls on eight cores, with 33,000 writes a second and no polls. The figures are µs of CPU for each write, from a sampling profile
that itself adds about a quarter. Ours is commit 3dc321d without whole-program optimisation.

| | the model gate | qgate |
| --- | --- | --- |
| The kernel, under the loops | 56, with the flush | 63 |
| The flush thread | | 11 |
| Sealing, mostly making spare log files | | 5 |
| User code and libc | 6, without the cipher | 52 |

The kernel's 56 µs is the floor: a write needs two sends and two receives of its own, whatever the gate does. To come within 1.25 times the
model, user code would have to fall to under 10 µs even with a free flush. The engine alone, warm and in one thread, takes 6 µs.

## What was built

- **The stream** stands for each cell's `Append` and `Ack`, and decides nothing. A follower acknowledges one range after a flush, without visiting a cell.
  Commits ride on the cell's next record. [The model check](stream-model.md) came first, and found that "the index is next" needs more than the log's length.
- **A stream for each link,** and not one batch for each lane. Cells then needn't have the same three nodes, and the price is encoding a record twice.
- **Outcomes** go to both peers at once, and are chained every 20 ms.
- **Traffic never advances the replica,** and each cell has one timer in a heap. A dead peer used to keep every cell on the slow path, because a
  status that couldn't be sent counted as unsteadiness.
- **Dense numbers** replace the maps of cells and lines. Pending writes and known outcomes are sorted rings, with their bytes inline.

The engines now allocate under 0.5 times for a write and 0.01 times for a poll, and a test keeps that. The other budgets have no test. A write still has
about five messages apart from the stream's records: its proposal, its outcome for each peer, its station's mark for each peer, and a share of the commits.

## What each step gained

| step | load | before | after |
| --- | --- | --- | --- |
| All of the above, without sending threads | as in the roofline, in cores | 3.90 and 3.93 | 3.60 and 3.69 |
| The same, with polls | two normal halls | 3.24 | 3.12 |
| The same, fully optimised | 27 nodes, 150,000 writes | 15.0 to 15.5 | 14.0 to 14.4 |
| Turns of 2 ms | as in the roofline | 3.60 and 3.69 | 3.42 and 3.42 |
| Huge pages for the heap | the same, with fixed gaps | 3.76 and 3.85 | 3.73 and 3.82 |
| Prefetching each cell, line and connection (commit 7f5f5b9) | the same | 3.65 and 3.87 | 3.78 and 3.79 |

The parts of the first row were built together, and weren't measured apart.

## Wrong guesses

- **That the counts were the cost.** The passes and look-ups are gone and the CPU fell by 7%. They had been cheap, because they touched memory that the request needs anyway.
- **That the rest was waiting for data.** Prefetching whole structures gained nothing, and neither did huge pages. The same code runs six times slower in a node than
  in a warm loop, and the profile stays flat, with no function over 4%. We now suspect cold instruction caches and branch predictors, since a system call
  comes between any two requests. These machines have no performance counters, so that is unproved.

## Seeds

A million fresh seeds on commit daab363 broke no promise. Four failed the check of known outcomes: 10164094, 10265028, 10340956 and 10973166. In each an operator accepted a loss.
In the one that we traced, the lost node came back before the note of that was committed, so its dropped writes are `in_doubt` in a chain that shows no loss. [That is now fixed.](accepted-losses.md#a-loss-that-the-chain-never-showed)

## What came next

The suspicion of the instruction cache was wrong. [Waiting for memory](cache-misses.md) has the real cause, the slab and the tests of the other budgets.
