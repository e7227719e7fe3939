# 478: the lead swings if the node that bridges a cut link misses a controller

## Found by
A model that checked every promise on real nodes after the last fixes. Release 0.3.0 has it too.

## How it showed
The link between two nodes was cut, and the third couldn't connect to one of two controllers. The lead changed 690 to 1,882 times in 12 s, and one node's stations had as few as 4% of their writes confirmed. Each fault alone gave at most four changes. Nothing was lost or out of order.

## Cause
This is from reading `placement.rs`. The third node is given the lead as the bridge, whatever it reaches, and gives it straight back as one that reaches fewer controllers. Both reasons come before the pause between handovers.

## Fix
A leader that alone links the other two hands over for a controller's sake only while its failure is fresh, which is also when it doesn't claim the lead as the bridge.

## Test
The simulator's `lead_does_not_swing_around_a_bridge_that_misses_a_controller` counts 384 changes without the fix, and passes with it. The finder's script went down to 6 changes.
`every_node_takes_writes_around_a_bridge_that_misses_another_controller` shows the cost below, and is expected to fail.

## Cost
While both faults last, the bridge still tries the lead every few seconds, and one node's stations are shut out in between. In the finder's script they had a quarter to a third of their writes confirmed.
With all stations on that node, another model had 3 to 4% confirmed, where the swing had given them 24 to 42% and thousands of terms.

## Attempts
We weighed letting the bridge always keep the lead. A bridge that reaches no controller at all would then stop the whole cell.
