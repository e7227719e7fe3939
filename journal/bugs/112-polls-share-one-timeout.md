# 112: a poll's wait for its turn and for its answer share one timeout

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
Three screens polled a gateway that takes 400 ms. It answered all 24 polls, and the gate gave 12 of them silence.

## Cause
The queue and the line each allow `timeout_ms`, as the manual says. The node of arrival gave up after one.

## Fix
It allows for both.

## Test
`a_poll_has_one_timeout_for_its_turn_and_another_for_its_answer`.

## Cost
A poll that no leader ends is kept for one more `timeout_ms`.

## Attempts
None failed.
