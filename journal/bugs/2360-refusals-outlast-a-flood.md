# 2360: refusals can outlast a flood by over 400 ms

## Found by
A model that [read the changed tests](../second-reading-of-changed-tests.md). A limit of 400 ms had been raised to 500.

## How it showed
In 32 seeds of the simulator, the last refusal came 316 to 414 ms after a flood of connections had ended. Four seeds missed the 400 ms.

## Cause
It wasn't traced. It is no regression: the same 32 seeds took 314 to 418 ms on 0.6.0, and five missed the 400.

## Fix
It went with [the new rule for overload](../deferred-polls.md), which sets no connection aside. We didn't trace which part of that ended it.

## Test
`refusals_end_within_400_ms_of_a_flood_of_connections` holds 128 seeds to that limit.
