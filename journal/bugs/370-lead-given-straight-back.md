# 370: The lead is given straight back when the load shifts

## Found by
A model, when another change gave `the_lead_does_not_swing_when_the_load_shifts` a new course.

## How it showed
The lead moved six times where four are allowed. Other seeds showed that without the change too.

## Cause
A leader handed over because the third node's load had risen. Its successor counts a rise only from its own next measurement, and so gave the lead back.

## Fix
A peer draws the lead only if it also has three quarters of the load with the third node's newest report.

## Test
That test failed before the fix, and 80 seeds of it then passed. `the_lead_is_not_given_straight_back_while_the_third_node_s_load_is_rising` has the rule.

## Cost
None.

## Attempts
The first one worked.
