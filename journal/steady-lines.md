# What a request costs on the controllers' side

[One queue for a device](one-queue-for-a-device.md) has replaced the visit, and has made a steady line skip more.

## The problem

Driving the lines and taking their answers was [the largest cost of a full node](capacity.md). In 485148fe it took 21% of all samples in user code, and 17% more in the kernel.
Callgrind counted 21,600 instructions for each request of a hall's flood.

- Each call from a line into the engine was an input of its own. The cell then looked for stations to serve and for news to send, even after a question that got nothing.
- Each answer was followed by a whole drive, which reviewed every connection that the line might have.
- A drive worked out the leases and terms of a `Backlog` two or three times, mostly to read one field.
- With a source address, each drive took a SHA-256 to find its port. We saw that in the code, since the flood has no such address.

Unless they say otherwise, the runs are of `qgate plant run --preset hall-flood --pipeline 8`, with the fence on, on three nodes of one Intel core each. The builds have no LTO, and the machine was busy with other work.

## The least that the job needs

The model gate takes a request from a list, copies it to a buffer, and later takes it from a second list. We put that at a few hundred instructions, with one `send` and one `recv` for each batch.
A gate with our promises must also match ids, share polls, set timers, note a write twice in the boot memo and encode its outcome. We aimed at a third of the old cost.

## What each step gained

| step | user code, % of all samples | the same, over the stations' user code |
| --- | --- | --- |
| 485148fe, four runs | 20.7 to 21.7 | 1.7 to 1.8 |
| One visit to the cell for each drive, and a review of the queue only if something may be due | 17.8 | 1.5 |
| Steady lines, no drive after the last answer, and no ladder of cases without a barrier | 15.1 | 1.2 |
| Lighter permits and polls, and no prefetching of the cell, three runs | 13.9 to 14.1 | |

The middle rows are single runs. The last row also has the cheaper times, messages and stations that came in between, so its own gain isn't known. A fourth run of it gave 15.5%, and lost 0.1% of its writes and 3% of its polls.
Its times were those of a crowded machine, but we didn't trace it. One of the four old runs lost 0.02% and 0.4%.

**The aim is missed.** The share fell by a third, and not by two thirds. Shares understate the gain, since a node spends what it saves on smaller batches. With whole-program optimisation, the third row's code took about 10%.
No line of it had over half a percent.

These are three alternating runs of each, on idle nodes of two EPYC cores with thin LTO. They too include the other changes between 5df9f26a and 2b990aad. No run had a wrong answer.

| writes lost, %; polls lost, % | before | after |
| --- | --- | --- |
| One hall | none | **0.78**, 0, 0; **1.7**, 0, 0 |
| 2.5 halls | 0.63, 0.87, 0.26; 12, 44, 5.9 | 0.29, 0.32, 0; 24, 18, 0.69 |
| 1.5 halls, another seed, one request at a time | 0.02, 0.41, 0.07; 1.5, 16, 0.47 | 0.001, 0.05, 0; 0.87, 4.0, 0 |

The ranges overlap. In the round that lost writes at one hall, the virtual cores waited 0.54 s for their host, against at most 0.1 s in the others.

## The shape

The `controller` crate now has the queue, the holds, the reasons for drops and the line. The cell's egress keeps what needs the log or the peers: appending, outcomes, verdicts and inheriting.

| option | verdict |
| --- | --- |
| The line holds its queue, and leaves its endings in a list for the cell | Not built. An outcome can end a hold, which changes what the same drive may send, and every answer would be copied once more. |
| The line calls its cell during a visit | Chosen. Each report still takes effect at once, and the line's scripted tests keep their seam. |
| A second, short path for healthy requests | Not built, since it would be a second copy of the sending. A steady line runs the same channel, and skips only the review. A debug assertion compares its mode with the review's. |

The line lost its type parameter, since a test can get a real permit from a queue of its own.
By our reading of the code, the files of this side that a healthy write enters went from 8,221 lines to 6,877, without comments and tests. Most of that is code for faults that moved to files of its own.
We didn't count the whole path again, so its target of 15,000 lines is not shown.

## The kernel

Sends took 16% of an optimised node, and 9.4 of those 16 were the controller's own TCP, which loopback runs in the sender. Reads took 3%, `TCP_INFO` 0.6% and the fence's mark 0.4%.

**We guessed that polls should wait for a write that is about to commit,** and share its packet. That saved 1% of the packets. Letting every poll wait 3 ms at the leader did better. Each row has three runs.

| polls wait | TCP segments at one hall, millions | at 1.6 halls | the writes' p50 there, ms | polls lost there, of 425,000 |
| --- | --- | --- | --- | --- |
| Never | 1.45 to 1.47 | 1.84 to 1.86 | 9.0 to 9.3 | 537 to 1,401 |
| Up to 5 ms, for a queued write | 1.44 to 1.45 | 1.80 to 1.86 | 8.0 to 9.0 | 222 to 929 |
| That, and otherwise 3 ms | 1.25 to 1.26 | 1.74 to 1.76 | 6.2 to 7.0 | 0 to 535 |

The loop's pace already has a gap for polls, so the queue got no rule of its own. A poll that only joins such a gathering no longer has its line driven.

**`TCP_INFO` stays before each send that has a write.** It is what dates an acknowledgement after a pause, for [bug 89](bugs/089-late-writes-look-prompt.md). An older reading would loosen that bound, for half a percent.
A second call came before any send whose predecessor had no answer within 4 ms. Writes now share the first, and polls make none, since no promise rests on when a read left. We left the fence's mark alone.

## Checks

The tests catch all 26 planted bugs in this code. One had at first escaped, because its patch still named the queue's old crate and so ran no test.
Of 30,000 fresh seeds in five modes, two failed `TrueConfirmations` on 4402513a with the trial above switched off: `--lossy 840004750` and `--repeats 840002365`.
In the first a station took an old request's exception for a new one's. In the second a pipeline without ids took a poll's answer for a write's. Neither looks like the line's doing, and we traced neither to its end.

## What is left

- Lines without ids, with `idle_close_ms` or with room for several connections are never steady.
- A send still reads the clock twice, and a write about five times more.
- `inquiry.rs`, `lost_answers.rs`, `health.rs` and `holds.rs` are each entered for a few lines by every write.
