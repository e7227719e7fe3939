# 478: the lead swings if the node that bridges a cut link misses a controller

## Found by
A model that checked every promise on real nodes after the last fixes. Release 0.3.0 has it too.

## How it showed
The link between two nodes was cut, and the third couldn't connect to one of two controllers. The lead changed 690 to 1,882 times in 12 s, and one node's stations had as few as 4% of their writes confirmed. Each fault alone gave at most four changes. Nothing was lost or out of order.

## Cause
This is from reading `placement.rs`. The third node is given the lead as the bridge, whatever it reaches, and gives it straight back as one that reaches fewer controllers. Both reasons come before the pause between handovers.

## Fix
None. It is open. Mending either fault ends it.

## Test
The simulator's `lead_does_not_swing_around_a_bridge_that_misses_a_controller` counts 384 changes, and is marked as expected to fail.

## Cost
None.

## Attempts
None was made, since no tester could have tried it any more. One of the two reasons must yield to the other, which gives up either one node's stations or one controller while both faults last.
