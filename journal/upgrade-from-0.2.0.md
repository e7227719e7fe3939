# Upgrading a running cell from 0.2.0

## Problem
An upgrade from b841f23 must break no promise, and stop writes for under 2 s at default settings, whether the nodes restart together or in turn.

## Method
`qgate plant run --qgate WRAPPER` ran in namespaces, with 3 cells, 2,000 writes and 4,000 polls a second, and five clients that resend. The wrapper starts
the old program, and runs the new one when that has exited. It stands in for systemd, so the manual's `systemctl` lines themselves were not run.
The plant's checks then covered the whole chain. The machine was shared and busy.

## What it found
- **The new `status` took every old node with addresses for dead**, because a new field of its report had no default. A recorded report is now a test.
- **The last old node takes 3 s to stop.** It has refused writes to log, and no peer that it can talk to. A skew of 10 ms between three restarts was enough.
  Stations on its own address wait that long. We can't change the old release, so the manual's step kills a node after half a second.
  Killing all three at once would be quicker, but would lose their reports of answered writes, and with them the recognition of resends.
- **A write that the old leader left open holds its controller for `transit_max_ms`**, even with a source address, since the source ports change with this upgrade.

## Result
The figure is the longest time in which one station got no write through, on e8645e9. Every run passed every check, and left no write in doubt.

| restart | addresses | three runs, in ms |
| --- | --- | --- |
| together | none | 681, 708, 307 |
| together | source and floating | 561, 679, 571 |
| in turn, 0.6 s apart | none | 1,277, 1,286, 1,846 |
| in turn, 3 s apart | source and floating | 530, 748, 530 |

With 42 cells at a normal day's load and no addresses, one run each gave 718 ms together and 1,981 ms in turn. That load leaves gaps of a few hundred milliseconds by itself.
In turn, the first node's stations wait for the pause, the second restart and perhaps a hold. So without floating addresses, a pause of much over half a second misses the 2 s.
The writes that an old node refuses after its peers have gone are never logged. They were up to 1,300 in a run, and none reached a controller.
