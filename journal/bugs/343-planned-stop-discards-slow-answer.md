# 343: A planned stop of the leader discards a slow answer

## Found by
A model that had written none of the product, as it tried the clients on commit 29b0813.

## How it showed
The device took 600 ms, and the leader was stopped 400 ms into the request of a station with one id on another node. That got silence for 3 of 3 writes and 3 of 3 polls.

## Cause
The old rule went by the request's age at the change of route. Commit 3e7dffe ended that for writes.
But the leader exited without waiting for a poll, and its successor's second read came 400 ms late.

## Fix
A relayed poll says whether its node would take the answer from a former leader. A node that is stopping waits for those that are in flight.
A successor that takes the source address ends their connections. So the handover then waits while one has been in flight for 150 ms.

## Test
The simulator's `planned_stop_of_the_leader_costs_no_slow_answer` fails without the fix and passes with it. The finder's script passes.

## Cost
One new message between nodes. A stop can take `timeout_ms` longer, up to its limit of 3 s.
As after any change of leader, such a station loses a poll that had waited 300 ms and must be asked again. That is one which was still queued, or which was pipelined.

## Attempts
Waiting for every poll would keep a device's only connection from the successor for stations that lose nothing by a second read.
A flag in every relayed poll broke a poll's budget of bytes, so such a poll has a message of its own.
