# 342: A wait behind an unanswered request counts as the device's time

## Found by
A model that had written none of the product, as it tried the clients on commit 29b0813.

## How it showed
Another station's read of a dead unit took up the gate's connection for `timeout_ms`. A station without ids got its answer 800 ms late, and took it for its next poll's, in 6 of 6 tries.

## Cause
The work clock ran whenever a request was in flight.

## Fix
Only an answer shows that the device was at work. When a poll or a write ends unanswered, its time in flight is no longer excused for the requests that are queued behind it.

## Test
The simulator's `wait_behind_an_unanswered_request_is_the_gate_s` fails without the fix and passes with it. The finder's script passes.

## Cost
Such a station loses the polls that wait 300 ms for a dead unit, even if its timeout is long.
Its timeout must still allow for other stations' slow requests that are answered. Keeping answers back for those would shut it out of a shared slow device for good.

## Attempts
Stopping the clock for all would also cost the requests that are in flight beside the dead one their time.
