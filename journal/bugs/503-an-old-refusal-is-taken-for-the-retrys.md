# 503: an old refusal is taken for the retry's

## Found by
The simulator's checker `TrueConfirmations`, in about one seed in 10,000.

## How it showed
With `on_drop = "exception"`, a write is dropped while a cut lies between the station and its node. The station times out, and retries under the same id on the same connection.
When the cut heals, exception 10 arrives first, and the station takes it for the retry's. The retry then arrives, and runs. It happens to stations that count their ids too.

## Cause
A session sends exception 10 only if all tries have been dropped, but it can't count a try that has yet to arrive. Any gateway that sends exceptions does the same.

## Fix
None. Dropping each equal frame that follows a refusal would also drop the retry of a station that has read the refusal.
A session could drop only the frame that arrives before, or just after, the refusal's acknowledgement. That was not tried. The default, which is silence, is not affected.

## Test
`retry_does_not_run_after_it_has_got_the_refusal_that_a_cut_kept` is an expected failure.
