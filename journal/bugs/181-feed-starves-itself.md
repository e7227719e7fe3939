# A receiver with a limit on requests starved the feed

## Found by
A model that was asked to break the first fixes.

## How it showed
A receiver took ten requests a second, and answered 429 to more. The feed fell to batches of 1 KiB, and stayed there.

## Cause
Every failure shrank the batches, and smaller batches meant more requests. A receiver that took 3 s over any request also kept them from growing.

## Fix
`feed/pace.rs` shrinks only after a slow failure or two in a row, and never for 429, 503 or a refused connection. Batches grow while they take under 10 s.

## Test
`a_receiver_that_limits_requests_gets_no_smaller_batches` in `tests/audit/receivers.rs`, and the tests in `feed/pace.rs`.

## Cost
A receiver that refuses a size is sent it once more.

## Attempts
None failed.
