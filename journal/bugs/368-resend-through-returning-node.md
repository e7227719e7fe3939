# 368: A resend runs through a node that has just come back from a cut

## Found by
The seeded simulator, in seed 24560. A model traced it.

## How it showed
The original's node fell silent just as the other returned. The resend reached the leader before that had noticed the loss, and ran or got exception 10.

## Cause
The returning node had taken back its own false alarms, but had not heard the original's node since. So it looked at none of that node's writes, and still told the leader that it had searched the log.

## Fix
A node says so only if each peer seems well, or has a loss that it still believes. Otherwise the leader searches.

## Test
`resend_does_not_run_through_a_node_that_returns_just_as_the_original_s_is_lost` was seen to fail before the fix.

## Cost
While a node is down for long, a host that repeats a frame through the other two nodes within a beat can get silence.

## Attempts
The first one worked.
