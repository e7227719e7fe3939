# 3041: relayed polls keep a leader's turns long

## Found by
A model, in traces of an overload. [Deferred polls](../deferred-polls.md) had listed it as left to do.

## Cause
A node deferred only its own stations' polls. Its peers' could take two passes of 2 ms over the lines in each turn, and a write waits for several turns.

## Fix
Lines with only polls have a queue of their own. Once a turn is 2 ms old, a pass serves only four of them. The polls wait in their controllers' queues, which slows their stations down, and the protocol is unchanged.

## Test
`relayed_polls_leave_the_leader_time_for_writes`. Its slowest write takes 16 ms, and 38 without the fix.
