# 318: A stall of 30 ms drops a slow poll of a station without ids

## Found by
A model that had written none of the product, as it tried the last fixes at the gate.

## How it showed
A device took 600 ms, and the station's node stalled for 30 ms during each poll. All 12 answers were kept back. The fix of bug 309 had caused this.

## Cause
The rule went by when the node had woken, and not by how long it had slept. A first fix of that still lost 3 polls of 12.
Until a leader's peers have learnt to allow for its stalls, each stall changes the route. The rule took any new route 300 ms into a poll for a delay, and the node threw away the old leader's timely answer.

## Fix
[One rule](../late-answers.md) now measures the gate's own share of the delay. A lone poll of such a station also takes the answer from its old route.

## Test
The simulator's `short_stall_of_any_node_costs_a_slow_device_no_answer` fails without the fix and passes with it.
A second model found that nothing tried either side of the limit of 300 ms, as the replaced test of the queue had. `write_that_waited_long_for_its_commit_is_not_confirmed` now does.

## Cost
With a source address, a new leader ends the old one's connection, so a slow answer that was under way is still lost.

## Attempts
Counting only the part of the pause that fell after the poll came was not enough.
