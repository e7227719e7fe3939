# 309: A station without ids still falls behind after a pause or a lost quorum

## Found by
A model that had written none of the product, as it tried the fixes for stations without ids.

## How it showed
libmodbus read the previous poll's value for good after 0.8 s without a quorum, after a pause of its node, and after it had connected again during a
failover.

## Cause
The fix of bug 249 counted only the wait in the leader's queue. It also passed over a connection's first poll, which is just the one that meets a
failover.

## Fix
The station's own node withholds the answer if it woke, or found a new route, 300 ms or more after the poll came. A first poll counts if its id is 0,
as that of every RTU request is.
[One rule](../late-answers.md) has since replaced this.

## Test
The case `paused_node_answers_late` failed without the fix, and passes with it. The finder's script passes with all four of its faults.
The case now waits until the pause has taken effect before it polls. A second model read that, and found its pause and verdict unchanged.

## Cost
A Modbus TCP station that counts its ids from 0 can lose its first poll to such an outage too.

## Attempts
The first one worked.
