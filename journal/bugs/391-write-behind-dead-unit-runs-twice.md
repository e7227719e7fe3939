# 391: A write that waited within a long deadline runs twice

## Found by
A model that had written none of the product, as it tried the fix of bug 342 on real nodes.

## How it showed
With `deadline_ms = 2000`, an RTU station's write waited 0.5 s behind a dead unit's poll, or 1.3 s for a takeover after a planned stop. It ran, its answer was kept back, and its retry ran again.

## Cause
That of [bug 387](387-kept-answer-not-owed.md): an answer that was kept back was owed only after a fault that the nodes had noticed.

## Fix
The fix of bug 387 covers it.

## Test
The simulator's `write_that_waited_behind_an_unanswered_poll_is_not_run_again` fails without that fix and passes with it. Both of the finder's scripts pass.

## Cost
The write runs once, but its station gets silence for it and for 10 s of retries. Release 0.3.0 answers it late.

## Attempts
The leader could drop a write whose answer is bound to be kept back, so that the retry runs and is answered. Each proposal would have to carry that limit. That was not tried.
