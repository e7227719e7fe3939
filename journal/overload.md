# Overload, and polls that stand in a write's way

Both problems showed only under load from real processes. The simulator's nodes have unlimited CPU.

## Collapse
**Problem.** With one cell offered 80,000 writes a second, and 41 quiet ones beside it, the hot cell forwarded
120 a second and the quiet ones lost 24%. With 225,000 a second spread evenly, 7,000 were forwarded. Every
queue was bounded, and we had guessed that this was enough. But a write that is logged and then expires
costs nearly as much as one that is forwarded, so the loops spent all their time logging drops.

**Options.** Both shed at the node where writes arrive, and count what they shed in a `refused` record. Shedding
from the first drop was rejected without a trial: the backlog of a 300 ms pause is what an auditor wants in full.

| rule | quiet cells lost, in the hot-cell run on a busy machine |
| --- | --- |
| After 1,024 drops in a cell, admit what each controller took in the last 20 ms | 0 of 66,259 (one run; not committed) |
| After 256 slow writes in a row to one controller, limit the writes under way, and move the limit until most wait under half their time | 1%, against 48% without it in the same conditions |

The runs were made under different background load, so they don't rank the two. We kept the second: it starts before
writes are lost, and one hot controller never makes its siblings shed.

## A write's own earlier polls
**Problem.** Requests of one connection take effect in order, and writes leave in chain order. So when the first
write waits for its connection's earlier polls, every other station's writes wait too. Controllers that take
4-11 ms and are two-thirds busy with polls dropped 0.56% of writes (38-40 of 6,911, three runs). A *follower's*
300 ms pause, which should cost other stations nothing, cost a median of 127 writes: it woke with 6,000 stale polls.

| option | verdict |
| --- | --- |
| Let the write overtake the polls | A poll would show the effect of a later write. That is a wrong answer. |
| Log the write only when its polls have gone | Ids must enter the log in order, so it would block its node's other writes instead. |
| Drop the write | The number that matters most is the writes'. |
| Give up the polls, only when serving one would endanger a queued write | Chosen. |

We first kept a quarter of the cutoff in reserve. With four polls to each write on every connection, nearly all
polls stand before some write, so under a backlog every write left at about 34 ms, and a stall of 11 ms dropped it. The
reserve is now three fifths for a quick device, and shrinks as the device gets slower.

**Result.** With the slow controllers, 1 of 3,467 writes was dropped (0.03%), and 28 of 29,931 polls (0.09%) went unanswered.

## What is left on one core
A hall on one core, offered 80,000 writes and 320,000 polls a second, forwards far less than its best. The log of one such run shows why: the nodes
admitted about 7,000 writes a second, and two thirds of those expired after they were logged. A write is admitted until a third of its deadline is gone,
and with three nodes taking turns on the core, its six hops take the rest.

We tried five remedies on a machine that was busy with other work, in a build without whole-program optimisation. Each figure is one run of 3 s, in writes forwarded a second.

| offered | 8,000 | 16,000 | 80,000 |
| --- | --- | --- | --- |
| As it is | 3,800 | 330 and 2,300 | 80 and 1,500 |
| Admit 24 requests a turn, in place of 64 | 3,000 | 5,000 and 5,200 | 5,300 and 2,000 |
| Shrink that number while turns are over 1.5, 2.5 or 4 ms apart | 2,200-3,300 | 3,200-5,500 | 900-2,500 |
| Limit a controller's writes under way as soon as any is refused | not run | 550 | 290 |
| Set connections aside after a sixth of the deadline | not run | 2,000 | 3,200 |
| Empty them a third as often | not run | 2,600 | 2,000 |

The same code varied up to twentyfold between runs, so these rank nothing, and we kept and committed none. Admitting fewer looks the most promising, but a fixed 24 would cap a fast machine.
The rule that is missing would admit a write only if its age and the cell's present commit time fit in the deadline.

That rule is now [built](one-rule-for-overload.md).
