# What the new path still runs

## The problem
The request path was rebuilt in four parts: [stations](one-ring-for-a-connection.md), [devices](one-queue-for-a-device.md), [batches](a-turns-writes-are-one-batch.md) and [repeats](one-index-of-repeats.md).
The logic crates were to lose 3,000 lines, and a request was to run half as many. **They grew by about 1,550, and a request runs only 10 to 16% fewer.**
A model that wrote none of it read the new path against the old, to find where the lines are and which could go.

## Where the lines are
These are the logic crates' lines, with comments and without tests, at 46f5a9ce and after the rebuild.

| part | before | after | change | why |
| --- | --- | --- | --- | --- |
| `station`, with the former `backlog` | 3,793 | 5,421 | +1,628 | The order of requests came from the cell (470). The snapshot (440) and the entry with its states (280) are mostly new. |
| `device` | 11,385 | 12,076 | +691 | It has the cell's half of a drive. The plain border takes 200, and the steady line about 150. |
| `repeats` | 773 | 1,016 | +243 | Rules came from the cell's egress. |
| The cell's ingress, egress and engine | 11,096 | 10,549 | −547 | Those three moves, less `sessions.rs` (270) and the code that passes a session's requests on (480). |
| `shard` | 3,765 | 3,468 | −297 | It no longer carries requests. |
| `types` and `prefetch` | 1,140 | 820 | −320 | The second codec and the prefetching went. |
| The rest | 8,584 | 8,742 | +158 | Other work: addresses, levels and overload. |
| All | 40,536 | 42,092 | +1,556 | Of that, 290 are comments. |

The estimate of 3,000 took parallel tables for the bulk of the code. They were a few hundred lines, and typed states with their data are longer than the flags that they replaced.
The bulk is rules, which had to stay:

| rules | lines |
| --- | --- |
| Devices without ids, with exception 5's later answer | 1,520 |
| Proving a write young | 1,250 |
| Handing a connection over | 1,100 |
| Repeats and exception 10 | 1,430 |
| Pairing a station's replies, and their verdicts | 1,080 |
| Lost packets and overdue answers on a line | 880 |
| Further connections to one device | 670 |
| Watched addresses | 620 |

## What a request runs
`tools/count_lines.py` counts the lines that nearly every lone request runs, on all three nodes. The second count is of 8c830a8d, which has neither the steady line nor the new rule for overload.

| | poll, before | poll, after | write, before | write, after |
| --- | --- | --- | --- | --- |
| `device` | 1,493 | 1,522 | 1,544 | 1,582 |
| `cell` | 949 | 888 | 1,645 | 1,695 |
| `station` | 601 | 729 | 672 | 867 |
| `shard` and `load` | 816 | 665 | 861 | 717 |
| `node`, `consensus` and `conduit` | 963 | 973 | 1,341 | 1,348 |
| The chain, the history and the store | 18 | 18 | 987 | 1,108 |
| The rest | 408 | 306 | 650 | 525 |
| All | 5,248 | 5,101 | 7,700 | 7,842 |

With the steady line and the other last steps, at ec8888c8, **a poll runs 4,404 lines and a write 6,915.** The same tool gives 5,216 and 7,691 for 0.6.0, so that is 0.84 and 0.90. The steady line gave most of it, as `device` fell to 921 and 963.

- **Almost half of the lines are no statements.** Of a poll's 5,101, 1,231 are signatures and 1,129 close a bracket. It calls 965 functions, which run five lines each.
- **No place is hot.** The largest file runs 147 of a poll's lines, and 187 of a write's. Of a poll's 187 files, 110 run at most 20.
- **Half was out of reach.** The last three rows, which the rebuild hardly touched, are about 1,300 lines of a poll and 3,000 of a write. With `shard` and `load`, that is three quarters of a poll's aim and nearly all of a write's.

## What could go without changing a rule
These are estimates from reading, and none was tried. Each says how many lines of code would go, and how many that a write runs.

| deletion | code | run | the catch |
| --- | --- | --- | --- |
| The encoding of open requests in `station/src/snapshot.rs`: `SavedState`, `SavedWrite`, `Session::snapshot`, and the unsent and late replies | 190 | 0 | Only tests use it, and an adoption refuses it. It was built for moving a busy connection. Use it or delete it before its bytes are released. |
| Copies of a write's fields through `WaitingWrite`, `ReleasedWrite`, `StationWrite`, `Outgoing`, `Proposal` and `QueuedWrite`. Keep the times in one value, and lend the entry to the relay. | 150 | 100 | `Proposal` is frozen by its examples. |
| The engine's methods in `engine/{stations,devices}.rs` that only find a cell and pass a call on, and their twins in `Gate` and `Ingress`. Lend the shard the cell. | 130 | 80 | Every input must still end in `Cells::follow`. |
| Four flags in `Member`, each with its list in `Sessions` or `Agenda`. One type of set would do for all, and `active` could be the cell's sessions. | 70 | 30 | A sweep would visit idle sessions. |
| `Readers`, `Onlookers` and `Pollers` each have their own drive, timer and close in `review.rs` and `line/mod.rs`. Keep the channels in one list. | 60 | 0 | The order of their drives matters. |
| `own_replies`, by which a leader encodes its replies to itself, and the table of half receipts | 30 | 0 | The branch `batch-responses` has it, adds as much in types, and fails one test. |
| The relay's queue `ended`. The ingress always drains it at once, so the relay could return each end. | 25 | 20 | A sweep ends several. |

**That is about 650 lines of code, and 3% of those that a write runs.** The relay's sequence, which each session kept and nothing read, is gone already.

The steady line could go too, for 150 lines, but every request would then run the review. Larger cuts must withdraw a feature in the second table, or lie outside the path:
one outbox for what a node owes the chain (700), one way to configure a plant (600), and one engine for the auditor's values (550). Those are an earlier review's estimates.

## What we take from it
- Lines run is a poor aim. It counts an inlined accessor as three lines and a cache miss as none. Count instructions and misses for each request instead, as the budgets in `cell/tests/budgets.rs` count steps.
- "Change no rule" and "lose 3,000 lines" excluded each other. Adding up the rules' files beforehand, as above, would have shown that in minutes.
- The rebuild did give each request one entry at each end, with asserted states. It cost memory, of which [bug 2640](bugs/2640-connections-take-thrice-the-memory.md) has the figures.
