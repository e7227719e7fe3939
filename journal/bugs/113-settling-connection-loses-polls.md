# 113: with `settle_ms` and `max_connections`, an occasional poll is never answered

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A historian polled a slow controller with `settle_ms = 1000` every 35 s, and got no answer at all.

## Cause
Polls left the connection for writes as soon as a further one might be made. The poll expired while that settled, and 30 idle seconds later it was closed again.

## Fix
For a device that must settle, polls stay on the connection for writes until a further one is ready. Such a poll also starts that further connection.

## Test
The line's `polls_use_the_connection_for_writes_until_a_further_one_has_settled`.

## Cost
For `settle_ms` after a pause in the polls, a write may wait out one poll.

## Attempts
None failed.
