# 3125: an heir holds back the retry of a write that was dropped

It is open, and needs `on_failover = "keep"`.

## Found by
The simulator's `--keep` seed 3121232, before the release.

## How it showed
A write was dropped, and its station got silence. The node then failed. The station's retry under the same id reached the heir, which logged it as `duplicate`. So the command never ran, and the log gives a false reason.

## Cause
By reading, the notes don't say which of the ended requests had replies. The heir takes all but the last for answered, and an equal frame for a resend.

## Why it is open
To take them for unanswered could run a command twice. The heir would have to look each one's outcome up in the log.

## Test
`the_retry_of_a_write_that_was_dropped_before_a_takeover_runs_after_it` is expected to fail.
