# A kept write is compared with the log

## The problem

A cut can keep a first try while its retry runs on another connection and gets its receipt. The judge kept settled writes for 3 s to catch that, but only 2,048 of them, and a new leader inherits only unsettled ones.
So a `run_once` dose ran twice beside 750 writes a second, and after a failover ([bug 1511](bugs/1511-udp-answer-counts-when-sent.md)).

## The options

| option | result |
| --- | --- |
| Count `run_once` writes apart, and let a new leader drop any datagram whose command is in its last 3 s of log | Built, and not kept. A cell that is busy with such writes still forgot, and a dose that the failover had dropped held back its own retry. |
| Put off a datagram's receipt for 3 s | A node that dies in that time costs the command a minute. Rejected by reasoning. |
| Every node keeps a table of the last 3 s | Built, and not kept. Followers had to decode each write, which broke the budget of a write. It also learnt outcomes only as they committed, so seed 30 held a write back for a dropped one. |
| The leader reads the last 3 s of its log, and only once a kept write comes | Chosen. |

The table replaced the judge's own rule and its bound. It serves TCP too, where probes have shown a loss.

## What it costs

A cell with no datagram and no loss does no work for it. One with datagrams or `run_once` keeps sealed records in memory for 6 s instead of half a second.
A failover costs a UDP station nothing, unless it gave the same command through another session in the last 3 s, which the old leader would have held back too.
A node that has just started on sealed history, or has just copied some, can't know what ran. If it leads within 3 s, it drops `run_once` datagrams as `held` until then.
