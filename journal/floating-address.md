# Moving a floating address with keepalived

This was the first design, and [addresses.md](addresses.md) replaced it. Its code is in 36dc325.

## The problem
Most stations know one address. A health check that reads a register is no use for moving it: a node that is cut
off from its peers still answers polls, and so keeps its stations while dropping all their writes.

## Options
These were reasoned from VRRP's rules. Only the last was built.

| option | verdict |
| --- | --- |
| The address follows the cell's leader | Rejected. Every election would break the stations' connections, which relaying exists to keep. |
| A node that isn't ready gives the address up | Rejected. Without a quorum no node is ready, so polls would stop too. |
| A preferred node with a higher priority | Rejected. Each fault costs two moves, away and back. |
| Equal priorities, less 50 while not ready; a dead process gives the address up | Chosen. |

There is one VRRP router per cell rather than per controller, since readiness is per cell and a node has 255 ids.

## Measured
Three nodes and keepalived 2.2.7 in network namespaces on one busy machine. The station is pymodbus with a 2 s timeout,
writing and reading back every 5 ms. The command is `cargo test --test field floating -- --ignored --nocapture`.

Its `deadline_ms` is 1,000, so that a busy test machine drops nothing. Seconds, as median / worst of 48 runs:

| the holder is | the address moves in | the station's outage |
| --- | --- | --- |
| stopped | 0.4-0.6 / 1.0 | 1.8-1.9 / 2.1 |
| killed | 0.7-0.8 / 1.1 | 2.0 / 2.1 |
| unplugged | 0.8 / 1.0 | 2.0 / 2.1 |
| cut off from its peers, but not from the station | 2.6-2.7 / 3.2 | 4.0 / 4.1 |

The ranges span the medians of two batches of 24. The outage comes in steps of the station's own timeout.

## What I got wrong
Equal priorities also mean equal timers, so both backups sometimes took the address in the same instant. The loser gave
it up at once, but its announcement had been the last, and the station sent to it until keepalived's next one, 5 s later.
The test still passed, and only its printed times showed this: 3 outages of 96 lasted over 4.5 s, the worst 8.1 s. With
`vrrp_higher_prio_send_advert`, which makes the winner announce again, and a repeat after 1 s, 0 of 192 did.
