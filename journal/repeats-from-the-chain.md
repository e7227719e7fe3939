# Receipts in the chain, and a judge of repeats that reads only those

## Problem
The [present design](resends.md) protects a write only if some node lists it after noticing a fault. Bugs 264, 466, 481 and 483 are listings that were missed, and 424, 426, 477 and 480 are listings that were never taken back.
The log couldn't even mark such a double run, since it didn't know whether a station had had its answer.

The receipts and the mark are in the product. The judge is built and compared, and decides nothing yet.

## Receipts
A receipt takes two halves: the write's end, which the relay knows, and the connection's word, which the session takes from TCP's counts. `relay/receipts.rs` joins them.
An answer that the gate has held up for 300 ms gets none, and nor does one that the line gave up as lost.

| when the leader logs a receipt | verdict |
| --- | --- |
| Before that node's next write, so that the chain's order is the order of knowledge | No. A station that repeats a setpoint would cost a record for each write. |
| With the next outcomes | Chosen. It still travels ahead of the next proposal, so a leader knows it in time. A reader must look ahead. |

With 6 cells at 6,000 writes and 24,000 polls a second, all 88,910 forwarded writes of one run had a receipt. Another run had 84,451 for 84,306, since a new route is told again.
The chain had 1.048 and 1.051 records a write, against 1.047 in 0.4.0. In the engine's budget test, receipts add 0.07 messages and 2.2 bytes to a write, and no allocation.
The nodes took 1.21 and 1.13 cores, against 1.17 and 1.16 for 0.4.0. That includes every other change since, and the machine's disk was so busy that both releases dropped 1 to 5% of the writes.

## The mark
At first `retry_of` was to name any write of the last minute without a receipt. One lost answer would then mark a minute of setpoints, so an answered attempt ends the series.

A reader that went by the chain's order would mark most quick repeats, since a receipt follows by up to 270 ms. It therefore counts receipts wherever they lie. A follower of the log can't: we repeated three setpoints 100 times, 50 ms apart, in two runs.

| the station | false marks in `--follow` | in a later search |
| --- | --- | --- |
| Keeps one connection | 0 and 0 | 0 |
| Connects for each write | 0 and 0 | 0 |
| Takes turns among three open connections | 6 and 8 | 0 |

Holding the feed back by half a second would end those, and wasn't built. A killed leader also takes its last 20 ms of receipts with it, which marked 19 quick repeats in our first test.
A model that tested planned stops found false marks on 2 to 6 stations of 9. We guessed that the node left before its receipts were chained, and made it wait. That alone changed nothing:
nobody asked a connection that was handed over for its last verdicts. With both changes, three runs had no false mark. A stop still loses the last quarter second of the connections to a node's own address.

The reader keeps 24 bytes of each write, for at most 32 blocks. Each round of the feed reads those blocks again, where it used to read at most 4. A summary of each block's unanswered writes would spare that.

## The judge beside the gate
`cargo run -p qgate-sim --example judges 500` judges each write of the simulator's chains again, with what its leader knew by its next outcomes. A *hasty* station closed within 100 ms of its request, which the manual assumes that no timeout does.
These are all the kinds of disagreement, among about 48,000 writes:

| the write | the gate | the judge | count | first seed |
| --- | --- | --- | --- | --- |
| A command that had yet to run | Sent | Drops | 1,133 | 2 |
| The same | Dropped | Sends | 988 | 6 |
| A patient station's resend | Sent | Drops | 55 | 105 |
| The same, whose original has no receipt | Dropped | **Sends** | 1 | 494 |
| A hasty station's resend | Sent | Drops | 302 | 10 |
| The same, whose original has the receipt `closed` | Dropped | **Sends** | 248 | 8 |
| The same, whose original has none | Dropped | **Sends** | 1 | 6 |
| A retry under a new id | Sent | Drops | 2 | 270 |
| The same | Dropped | Sends | 3 | 202 |

The judge stops every double run of a patient station under one id that the gate let through. Seeds 494 and 6 are not traced, and must be before the switch.
A prompt close is a receipt by design, so a hasty station's resend runs, and has no mark. Both drop about as many new commands, but not the same ones.

The comparison has limits. The stations acted on the gate's verdicts and not the judge's, and a `resend` record lacks the fields to be judged. No write was replayed, since few connections count to 256 in so short a run.
An original's receipt can also reach the leader later than its next outcomes.

We added one clause to the rule that a frame which follows on its connection within 100 ms is no retry. It is one if the station has ids of its own, because a healing cut delivers a write and its resends together.

## To switch
1. Give each leader a `Commands`. Apply each record as it's appended, and `learn` each outcome and receipt as it becomes known, before they are chained.
2. A new leader needs the last minute, which its log may have sealed. Fold `Commands` on every node as records are applied, and read that minute back from history at a start and after copying history. The leader's is a copy plus its log's tip, so nothing is ever undone.
3. Judge just before the permit. `WaitFor` stays in the queue. Log `Statement::Repeat` with `duplicate` or `replayed`. `Commands` must then keep any answer that isn't an echo, and `WriteReply` must carry it.
4. Give a replayed repeat its own receipt, which settles its original. Today a resend's receipt goes straight to the original.
5. Let only a leader's verdict cause exception 10. Add `repeat_window_ms` and `run_once`, and read a renamed controller's former name as `may_be_retry` does.
6. Delete `resends/`, `handing.rs`, the clearing in `relay/answers.rs`, the resend half of `kept.rs` and the messages `Unreported`, `Answering`, `Cleared`, `Owed` and `AnswerLost`.
7. `Commands` allocates for each write. Put its attempts in a ring by index before it joins the hot path. Its digest has 64 bits and a fixed key, so compare the bytes or give it a secret key before a verdict drops anything.
