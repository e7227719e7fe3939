# A turn's writes are one batch

## The problem

A review by a model followed one write through 0.6.0. On the node where it arrived, it lay in a slab, four lists of the relay and three of the book of receipts.
It was proposed in a message of its own, and a leader serialised its replies to itself and parsed them again. Six message types carried its end, in a codec of our own beside postcard.
We wanted one entry for each write, one way for a cell's writes of one turn, and 0.6 of the user time.

## The types

| type | what it is |
| --- | --- |
| `Ring` | A cell's own records on this node, by sequence. An entry's `State` is `Awaited`, `Overdue`, `ToLog`, `Abandoned` or `Done`, and an assertion lets it move only forward. |
| `StationWrite` | The record and its times, in a box that all cells reuse. Its methods work out a write's end and what that earns, and change nothing. |
| `Message::Propose` | A term and all of a cell's new records. `Batch::log` checks the term once. A leader's own records reach it as the same iterator, unencoded. |
| `wire::take_batch` | A packet's consecutive messages for one cell. The cell is looked up and followed up once for them, be they polls, answers, outcomes or receipts. |

## Where the time was

These are 9,892 samples of user time in the loops of three nodes of 0.6.0 with fat LTO, at half a hall's flood on a busy machine. Inlined code counts for its own file.

| part | % |
| --- | --- |
| Devices | 18 |
| Stations, with the order of their requests | 17 |
| The rest of the cell: engine, relay and egress | 12 |
| The chain and SHA-256 | 8 |
| Clock reads | 4 |
| Consensus | 4 |
| The C library's wrappers of system calls | 4 |
| Our own codec | 3 |
| Copying | 3 |
| Prefetching | 3 |
| The turn, the node's loop and the links beneath TLS | 5 |
| TLS | 3 |

**All that lies between a release and a receipt was about a quarter,** so no change to it could take off two fifths. No line but the prefetch had over 1.1%.

## What each change gained

**The aim for user time is missed, and we measured no gain at all.** The machine's load was about 100 on 32 cores, and one build with fat LTO took 22 minutes. So we could compare only one commit with 0.6.0, and no change by itself on real nodes.
That commit, 16012ea8, has the new sessions, the first step of the new devices, and the first three changes below. Runs alternated, with 5,500 writes and 22,000 polls a second in 14 cells. Answers were checked, and logs were not.

| over three nodes | 0.6.0 | 16012ea8 |
| --- | --- | --- |
| User time for each scheduled request, µs | 21.8; 21.8; 17.6 | 23.0; 24.3; 20.0 |
| Polls lost, % | 11; 1; 59 | 0; 3; 23 |

A lost poll costs less, so only the second pair is nearly fair. There the new path took a tenth more.

| change | what it gained or cost |
| --- | --- |
| One ring, and proposals in batches | The slab and two lists went. A write makes 0.26 allocations, within its budget of 0.5. |
| Postcard for everything | About 280 lines went. **It costs time:** the codec's share of the loops' user time rose from 3.1% to 4.5%, and that of copying from 3.0% to 4.7%, some of which is the new sessions'. That is 1 to 3% of user time, or about 1% of a node, which no run can show. |
| A packet's messages for one cell are one batch | Not measured by itself. |
| A turn reads no clock for addresses, and asks for no datagram unless one is due | Two of an idle turn's 14 or so clock reads, by our count. |

In that commit's profile, sessions took 16%, devices 15%, the cell 14% and the chain 8%. The costliest lines were the first touches of a session's ring, at 1.2 and 1.3%. We suppose that they wait for memory, now that nothing prefetches it.

## What was built and not kept

[A patch](a-turns-writes-are-one-batch.patch) against e560bab5, which is also the branch `batch-responses`, has one more step. Six messages become one `Response`, which is a plain value that only a peer gets encoded. An answered write stays in the ring until its connection's verdict,
where a hash table has it now. The leases are checked once for a batch, a status is boxed so that each message is smaller to move, and a poll's end is not followed up unless a request has waited for it.

It passes the simulator's quick tests but one. `overload::polls_give_way_before_writes` lets each of 24 seeds lose under 1% of its writes, and seed 3 loses 1.16%. The next worst loses 0.78%, and the worst without the step 0.56%.
We first suspected the poll's end, but following that up again gave the same 1.16%. We didn't find out whether the step costs writes or only changes that seed's course.
So **a leader still encodes its replies to itself, and owed receipts are still in a table of their own.**

## What we didn't build

- **Records inline in the ring.** An entry would take about 280 bytes, which is dear for one that only fills a gap or waits for a receipt. With a plain box, each write would allocate, and break its budget. Hence the spare boxes.
- **One message that gathers a cell's outcomes and answers.** They would be copied once more, to save one byte each. Consecutive messages already share the lookup.
- **Deriving the time of day from the other clock.** It would save about 1%, and add a case to the rules for a stepped clock.
- **One type for whose time a delay was.** It became two, one at each end: a device reports how long it `worked`, and the station's `LateAt` is put off by that.

## Wrong guesses

- **That a batch would gain time.** In a hall's flood a node takes about 130 writes a second for each cell, and a turn lasts 0.2 ms. So nearly every batch has one write. Batches pay for recipes, one hot cell and long turns, and we didn't measure those.
- **That one ring would be shorter.** Five flags became states, each with its name and its assertion, and the relay kept about its length.
- **That the simulator had found a lost record.** In seed 1466 of `--lossy`, two writes that a leaving node had dropped reached neither the chain nor a count, before these changes too. The simulator ended that node's process without its last flush, whereas a real node runs on. It now flushes. We read that from the trace, and the seed's course had changed by the time of the fix.
