# Real stations in the simulator

## The problem
Most of the wrong answers that were found in 0.4.0 concerned a station's ids and retries, and the simulator could find none of them. It handed the engine ready-made requests, and took the engine's reply for what the station saw.
Its stations also knew too much: they opened a new connection whenever the node still owed a reply under an id.

## What it does now
The table of connections moved into [the shard](one-turn.md). Stations encode frames, send them over a model of TCP, and pair the replies that they read with their requests, by id or by order.
The model has what a session asks of the kernel: one merged timestamp, unacknowledged bytes, keepalives and answers to probes. A seed costs about what it did: 300 took 10.4 s in a test build, against 9.5 s in an optimised one before.

Three choices kept the 350 scripted tests nearly as they were.

- Segments take no time. A delay would only add races between a reply and a timeout, which cuts already make.
- The history keeps the engine's replies beside what the stations saw, so the former checkers read what they read before.
- A script's station still knows whether the node owes it a reply. The stations' own traffic doesn't.

## Every confirmation belongs to a run
`TrueConfirmations` gives each confirmed command a run of its own. A new command can have the very bytes and id of one that ran unconfirmed, and no gate can tell it from a retry, so it may have that run.
Our first version handed runs out greedily, and failed a seed in which a right assignment existed. It now looks for a matching. The test that alters a clean history then caught a flaw in that search, by which one run could confirm two commands.

Two planted bugs in `session` show that it can fail. A reply that passes another under its id fails 20 of 300 seeds, and a pipeline that goes on behind a missing reply fails 34.

No seed showed a flaw in the session's rules. Each failure was a station that a direct connection would mislead too, so the work was to find out which stations the manual must rule out.

| what the station did | seeds | now |
| --- | --- | --- |
| It went by order, gave up a batch, and kept its connection. The old replies shifted onto its next batch. | With the next two, 16 of 2,000 | The manual assumes that it closes, and the model does. |
| It retried under the same id after 45 ms. That counts as a pipeline, so it got the first try's exception 10, and the retry ran. | | The same. |
| It sent a batch on a timer behind a lone write that had been dropped. | | The manual assumed that away already, and the checker excuses it. |
| Its first batch lost its second segment, and its first write was dropped. The node never saw a pipeline. | 1 of the lossy seeds in the tests | The manual names it under the same assumption. |
| It reused an id while a cut kept one of the two *requests*. Bug 403 knew only of a kept reply. | 2 of 20,000 | The manual names it, and the checker excuses the rest of that connection. |
| It retried while a cut kept the first try's exception 10. | 3 of 20,000 | This is [bug 503](bugs/503-an-old-refusal-is-taken-for-the-retrys.md). The manual now assumes it away too. |

## No repeat runs while its original is unsettled
`RepeatsHeldBack` works out the receipts from outside. A write is settled once its station's TCP has taken its answer within 300 ms, its station has closed within 100 ms of it or of its answer, or its controller has let the timeout pass.
An equal frame within 100 ms on the same connection is no retry. The window is 10 s, or a minute after 256 counted ids.

The gate still goes by noticed losses, so 1,034 of 20,000 seeds fail (`qgate-sim run --repeats --from 920000000 --seeds 20000`). That is [bug 502](bugs/502-a-repeat-runs-while-its-original-is-unsettled.md). The table has each seed's first failure.

| the original, when the repeat came | retry, in a fault | retry, with none | new command, in a fault | new command, with none |
| --- | --- | --- | --- | --- |
| Was answered, but the station didn't get that | 274 | 31 | 99 | 10 |
| Was still open | 175 | 28 | 198 | 59 |
| Had ended in silence | 73 | 0 | 14 | 0 |
| Was lost with its node | 47 | 0 | 26 | 0 |

Only 13 came on the original's connection. These shares are far above a plant's, since the stations time out after 30 to 400 ms. We traced four, and a judge that works from the chain should know this:

- The 406 new commands are right to run today. That judge will drop them, 69 of them on a healthy cell, where one host sent the same frame on two connections at once.
- In both traced retries without a fault, the gate had closed a pipeline under one id while writes behind the gap still ran. The station connected again at once, and retried them. So the gate's own close must give no receipt, however prompt it is.
- The checker doesn't yet withhold a receipt from an answer that the engine had delayed, or from a timeout across a change of leader. It has no `run_once` and no broadcasts.

To switch it on for all seeds, add it to `Promise::ALL`.

## What the former checkers had to learn
Each now meets a path of the node that the simulator had never run.

| checker | what it now allows | why |
| --- | --- | --- |
| `TrueOutcomes` | A logged wait may be short by the time until the last bytes that were read with the write. | The kernel keeps one timestamp. About 200 of 2,600 seeds failed, by up to 4 ms in those that we read. The deadline is still checked from the true arrival. |
| `OnlyResendsAbsorbed` | A repeat may count as a resend if the node had the answer, and a cut, a rival under its id or a dropped connection kept that from the station. | The manual lists the first two, and the last is bug 474. |
| `RightReplies` | A poll may be refused behind a reply under its id that is missing or overdue. | Its connection is being closed. |

Three scripts changed their setting and not their demand. One had 1,000 requests open on a connection, of which a node reads 768. One closed a connection that it meant to keep, which the node had never heard of. One sent a burst to an idle node, which dates it up to 10 ms early.

## What is not traced
A run of up to 40,000 fresh seeds from 930000000 was stopped before its end. Apart from the kinds above, two seeds failed the former checkers of resends.
In one, the resend of a write that ran was dropped as `held`, and in the other a write was dropped as `duplicate` with no excuse. One of 20,000 earlier seeds did the latter too.

## Lost packets
With `--lossy`, up to 10% of the stations' segments and probes and 5% of the packets between nodes are lost for as long as faults come. The latter reach the engine as gaps, since the simulator doesn't run the peers' transport.
