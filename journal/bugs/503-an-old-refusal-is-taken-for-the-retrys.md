# 503: an old refusal is taken for the retry's

## Found by
The simulator's checker `TrueConfirmations`, in about one seed in 10,000.

## How it showed
With `on_drop = "exception"`, a write is dropped while a cut or a lost packet holds up the station's connection. The station times out, and retries under the same id on the same connection.
When TCP catches up, exception 10 arrives first, and the station takes it for the retry's. The retry then arrives, and runs. It happens to stations that count their ids too.

## Cause
A session sends exception 10 only if all tries have been dropped, but it can't count a try that has yet to arrive. Any gateway that sends exceptions does the same.

## Fix
None, and the manual states it as an assumption. A retry that crossed the refusal can arrive just after the refusal's acknowledgement, and so can that of a station which has read the refusal and tries again.
The gate gets the same bytes at the same moments, and the second must run. It could drop the retries that arrive before that acknowledgement, which would only narrow the case. The default, which is silence, is not affected.

We first listed it as an open bug and gave the checker no excuse. Within a few commits, one of the fixed lossy seeds met it.

## Test
`retry_runs_after_it_has_got_the_refusal_that_a_cut_kept` shows the limit. It also shows that the checker excuses only a refusal that left before the retry had come.

## Later
[Bug 1306](1306-exception-10-for-a-command-that-ran.md) has its fix.
