# Stations that wait

## The problem

The benchmark's stations sent on their schedule whatever came back, so a refused poll cost them one poll. A real station keeps one or two requests open, and many scan on a common tick.

`qgate plant run` now has `--window`, `--tick-ms` and `--poll-flood`. A station queues what its window has no room for, with writes first, and gives a request up after a timeout in that queue. Every time counts from the scheduled send.
The simulators also nap for 0.1 ms while they are busy, so that a node doesn't pay for waking them. We didn't measure the nap by itself.

## The loss

The load is `--cells 252 --stations 6 --writes 3000 --polls 30000 --tick-ms 250 --threads 6`, on three nodes of two cores, for 2 s. Those nodes are half idle. The machine was otherwise idle too, and builds had no LTO. Answers were checked, and logs were not.

| three runs each | polls lost, % | writes lost, % | a poll's median, ms |
| --- | --- | --- | --- |
| 0.6.0, one request open | 5.2; 7.3; 10.9 | 0.12; 1.2; 0.47 | 37-42 |
| 0.6.0, two | 8.8; 6.1; 1.8 | 1.8; 0.82; 0.20 | 34-41 |
| HAProxy, two | none | none | 29-31 |
| No gate, two, in an earlier series | none | none | 15-16 |

## The cause

Release 0.6.0 ran with 20,000 polls on nodes of one core, beside other work. Each row changes one thing, and has two runs.

| | polls lost, % | writes lost, % |
| --- | --- | --- |
| One request open | 9.8; 0.25 | 0.39; 0 |
| Two | 0.16; 6.1 | 0; 0.39 |
| Any number | 3.2; 0.95 | 0.13; 0.01 |
| Two, with a timeout of 150 ms | 2.5; 5.5 | 0.04; 0.2 |
| Two, without the tick | none | none |
| **Two, with a deadline of 500 ms** | **none** | **none** |

The last row changes nothing but the thresholds of the rule for overload, and its 99th percentile of polls is 53 to 61 ms. So the nodes had the time. The rule took a scan that lasts for over 25 ms for an overload, and refused its last polls.
A station that waits then loses what queues behind the refused poll too.

We had guessed that the backlog makes the next burst, and that this is most of the loss. These runs are too few and too noisy to show that: stations that never wait lose polls as well, and a shorter timeout is no cure.

[Deferring polls](deferred-polls.md) is the fix.
