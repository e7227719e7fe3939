# Slow controllers

A slow controller no longer needs `max_connections` for [a second connection](second-connection.md).

## Problem
A controller that serves one request on each connection in each scan gives eight screens eight answers
a scan directly, and one through a gate with one connection. A write also waits out the poll before it.

## What each change gains
Four controllers with a scan of 20 ms, and eight screens each that read the same block. Each figure is
per second, from one run of 4 s on a busy machine:
`qgate plant run --cells 4 --controllers 1 --scan-ms 20 --screens 8 --blocks same`.

| | one connection: polls | requests served | nine connections: polls | requests served |
| --- | --- | --- | --- | --- |
| Direct, with a connection for each screen | | | 1,604 | 1,616 |
| The released commit, `36dc325` | 195 | 207 | 196 | 208 |
| Twins that wait together share a request | 800 | 201 | 1,583 | 862 |
| Polls also wait for their twins (`7013343`) | 1,496 | 201 | 1,590 | 214 |

The third row is `7013343` with `ServiceTime::if_slow` returning nothing.

Sharing alone falls short in both cases. On one connection the screens split into two groups that take
turns. On several, each poll finds a free connection before its twins have come. So a poll waits for a
twin that is in flight, and after a shared answer the next polls wait up to a third of an answer's time
for its stations to ask again. That needs no table of popular blocks, and costs nothing where no poll
is shared. With three blocks to a screen, it gave 1,594 polls for 213 requests, and for three
screens 598 polls for 274 requests, against 603 for 615 directly.

Screens that go through several blocks out of phase never ask for the same one at once, and share
nothing on separate connections. Merging them would mean holding a poll for a whole scan on a guess.

## When to use more connections
Always using `max_connections` would cost a fast controller its spare slot, which a successor needs
when the leader is paused. So only a slow one gets more.

The first version took a device for fast until shown otherwise. Its first two polls then shared the
write connection, and at a scan of 100 ms that lost 0.8 to 2.5% of a 5 s run's writes. Now a device is
slow until two answers are quick.

A gateway to a serial line accepts many connections and serves them in turn, so a write would be
forwarded in time and then wait inside it. The line compares answers in company with answers alone. The
first lone answer is no baseline, because it may have come just before a scan.

## A write and its station's polls
A write short of time used to cost its station all its earlier polls: 18 reads and a write at 5 ms each
got 7 answers. It now passes those of other registers, and all 19 are answered. The simulator's check of
a connection's order was relaxed to match, and its polls now overlap the written registers, which they
had almost never done.

The first version decoded every waiting poll for every such write, which was 9% of a saturated node's
CPU. Each poll now carries its span.

## Results
The table in `docs/devices.md` is from `ccbdc34`: no write lost in 16 runs of about 240, the slowest at
most 17 ms later than directly, and 93% or more of the direct poll rate. Screens on one block cost the
controller 13 to 40% of the requests.

Three campaigns of 77 faults each, at scans of 10, 50 and 100 ms with every allowed connection
available to polls, broke no promise and gave no wrong answer.

## What is left
All writes share one connection. The campaign at 100 ms also had five writing clients in each cell, and
lost 47% of its writes. One without them, and with 16 milder faults, lost 18%. We suspect writes
waiting for each other, but didn't separate that from the faults' own cost.

On one connection a write still waits out the poll in flight. With the default deadline that loses about
a tenth of the writes at a scan of 50 ms, and half at 100 ms. Nothing but a second connection or a
longer deadline can help, and `status` names both.

## The figures of 0.2.0
These come from `python3 -m bench scans --seconds 10 --repeats 1`, on a shared machine with 32 cores and
a flush of 0.24 ms. Eight simulated controllers are each polled by screens in a closed loop, and get
three writes a second, which makes about 240 writes in a run. Every answer is checked. "Polls" counts
the answers that the screens got, and "requests served" the work that the controllers did. Both are
given as a share of the same count over direct connections.

With `max_connections` at one more than the number of screens:

| scan | screens | writes lost | slowest write, less the slowest over direct connections | polls, different blocks | polls, same blocks | requests served, same blocks |
| --- | --- | --- | --- | --- | --- | --- |
| 10 ms | 3 | 0 | 9 ms | 100% | 99% | 34% |
| 10 ms | 8 | 0 | 12 ms | 98% | 96% | 13% |
| 20 ms | 3 | 0 | 12 ms | 100% | 100% | 35% |
| 20 ms | 8 | 0 | 17 ms | 99% | 99% | 13% |
| 50 ms | 3 | 0 | -1 ms | 99% | 100% | 37% |
| 50 ms | 8 | 0 | 13 ms | 98% | 100% | 14% |
| 100 ms | 3 | 0 | 4 ms | 97% | 99% | 40% |
| 100 ms | 8 | 0 | 13 ms | 93% | 99% | 16% |

On one connection, with the default deadline and screens that read the same block:

| scan | screens | writes lost | polls | requests served |
| --- | --- | --- | --- | --- |
| 10 ms | 3 | 0% | 95% | 33% |
| 10 ms | 8 | 0% | 91% | 12% |
| 20 ms | 3 | 0% | 94% | 33% |
| 20 ms | 8 | 0% | 93% | 12% |
| 50 ms | 3 | 10% | 86% | 32% |
| 50 ms | 8 | 11% | 86% | 12% |
| 100 ms | 3 | 56% | 86% | 30% |
| 100 ms | 8 | 56% | 84% | 12% |
