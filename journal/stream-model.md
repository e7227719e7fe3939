# The stream's rules, checked before they were built

## Problem
A follower acknowledges a range of stream numbers for many cells at once. P1 and P3 then depend on which entries a range may
cover, while single cells vote, truncate and leave. The first model has no messages, so it can't show that.

## The model
It follows one cell through real queues of messages. Other cells only take up stream numbers. An election is one step, and a
recovery is a follower that stops following, since the first model checks the parts of both.

| version | one election, two records | and one fault |
| --- | --- | --- |
| Serving, acknowledging and answering are steps of their own | 4,960,356 states | not finished in 60 s |
| A node does those at once, and its messages' delay stands for waiting. Dead messages go, numbers restart when nothing is awaited, and mirrored elections are left out. | 93,319 | 1,676,717 |

## Results
No breach at any of these bounds. The first three run with the tests, and so do ten flaws that each break a promise within them.

| elections | records | other cells' entries | faults | states |
| --- | --- | --- | --- | --- |
| 1 | 2 | 0 | 1 | 1,676,717 |
| 1 | 3 | 0 | 0 | 1,608,274 |
| 1 | 1 | 1 | 1 | 584,959 |
| 1 | 2 | 1 | 0 | 1,250,745 |
| 2 | 2 | 0 | 0 | 1,640,310 |
| 1 | 2 | 0 | 2 | 14,580,927 |
| 1 | 2 | 1 | 1 | 22,314,291 |
| 2 | 2 | 0 | 1 | 23,225,627 |
| 1 | 3 | 0 | 1 | 36,722,981 |

## What it found
The first rule was that a follower takes an entry whose index is next in its log. That forks the chain in 15 steps
(`next-by-length`). A follower with a stale record of an older term acknowledges the part that matches, and is attached. It refuses
one entry, and the following one has just the index after the stale record. So the index must also equal the length that
is known to match the leader's log.

We expected that a leader must not count an entry of its earlier term. With two elections and two records, counting it broke
nothing: whoever can replace that record was elected before the follower could take it. The check stays, since it costs nothing.
