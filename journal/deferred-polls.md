# Deferred polls

## The problem

The [old rule](one-rule-for-overload.md) refused polls to save writes, and [stations that wait](stations-that-wait.md) lost up to 11% of their polls on half-idle nodes. It had exceptions for outages and pauses, and set connections aside.

## The rule

**A turn takes on the writes that it reads, but only so many polls as keep it to 3% of the deadline.** The other polls stay in their connections, and go on in later turns, host by host. A station that waits slows down by itself.

- The number of polls follows the length of the last turn, so it fits a slow machine and the work that peers relay.
- Only a read shows who has a write. A turn that has had its polls reads on if connections have waited for 12% of the deadline, and otherwise lets requests gather.
- Polls with a write behind them get three places of four.
- Writes are refused only if reads stay twice that late for nearly three deadlines. They must then fit half of the deadline, as at an overloaded controller.

The shrinking allowance, setting aside, the limit on stale polls, the loop's estimate of a write's time and the sparing of polls after an outage are gone.
A node that stops still refuses the polls of a connection that is too busy to be handed over. After an outage, writes still don't pass their own polls.

## What we tried

These are single seeds of the simulator, with nodes eight times slower than real ones. Its stations poll what they write, which is the hard case. "Too many" is about twice the capacity.

| writes lost, % | scans on a tick, two open | too many polls, two open | too many, never waiting |
| --- | --- | --- | --- |
| Defer a poll that is read late, with a fixed 48 to 192 requests a turn | 2.1 | 38 | 34 |
| A number that keeps turns to 2 ms | 0 | 0.14 | 11 |
| That, and a write takes its own polls along at once | 0 | 0.14 | 24 |
| That number, and such polls go first | 0 | 0.14 | 7.4 |
| **Also turns of 1.5 ms, and writes refused only after very late reads** | 0 | 0 | 0 |

**Our first guess was wrong.** We took the wait to be read for the harm, but it was the length of the turns, which a write pays about six times. Resuming a poll takes no time at that stage, so no budget of time held it back.
In the last column, nearly all the later losses were needless refusals, since a write's wait for its own polls passed for an overload.

Without setting aside, ten times the best rate of writes first got 66% of that rate through. Reading for 1.5 ms a turn gave 57 to 65%, and 82% if refusals kept the overload in force. Reading for 0.75 ms gives 98%.
So a turn reads for longer only while it defers polls.

## On real nodes

Nodes had two cores on an idle machine. Old and new alternated, without LTO, in runs of 2 to 4 s. The new build also has the new request path. Answers were checked, and logs were not.

| lost, %, in three runs | 0.6.0: polls | writes | now: polls | writes |
| --- | --- | --- | --- | --- |
| Scans on a tick, one request open | 5.2; 7.3; 10.9 | 0.12; 1.2; 0.47 | 0.002; 0; 0 | 0.07; 0; 0.03 |
| Two open | 8.8; 6.1; 1.8 | 1.8; 0.82; 0.20 | none | 0; 0.17; 0.12 |
| 60,000 polls triple for 2 s, two open | 14; 16; 23 | 0.09; 0.11; 0.78 | 1.3; 8.3; 4.5 | none |
| Two halls' floods, never waiting | 2.0; 0.46; 1.5 | 0; 0; 0.25 | 0; 0.002; 0 | 0; **1.5**; 0.03 |

In the third row a station gives up a poll that has been in its own queue for a second, and that counts as lost. We didn't count those apart from polls that the gate left unanswered.

## What it costs, and what is left

- **A scan still costs up to 0.17% of the writes,** where HAProxy loses none. We didn't trace them. The simulator loses about one in 1,600 too, so its tests allow 0.5%. Without the rule they lose 5 to 50%.
- A scan's slowest polls take 110 to 160 ms, against HAProxy's 65. Near capacity, the 99th percentile of polls is 180 to 310 ms.
- A write can still pass its own connection's poll of the same registers, and cost it its answer ([bug 501](bugs/501-a-write-and-a-poll-cost-each-other.md)).
- Stations that never wait, poll what they write and offer over three times the capacity lost 7 to 21% of their writes in the prototypes. We didn't run the old rule on that load. Giving up such polls sooner might mend it.
- Nodes that other work starves lost about twice as many writes [in rolling restarts](levels.md#on-starved-cores) as before, and fewer polls. [That has since been mended](starved-nodes.md).
- A leader can't defer the polls that its peers relay.
