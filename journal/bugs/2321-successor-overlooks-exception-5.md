# 2321: a new leader overlooked exception 5 after an unanswered write

## Found by
A model that had written none of the product, by reading and then on real processes.

## How it showed
A unit missed a write, and the lead moved. The next write got exception 5, but nothing was refused, and its later answer confirmed a write that the unit rejected.

## Cause
After an inherited write, a unit's first reply to a write waits for one more probe. That path passed the reply on without noting an exception 5.

## Fix
Exception 5 confirms nothing, so it takes the usual path.

That skipped the probe even with `after_exception_5 = "nothing"`, where nothing is noted. If the exception was the earlier write's, this write's reply then confirmed the next, as another model found by reading. Such a unit is now probed as for any other reply.

Other units still get no probe, since their later answer could come before the probe's and cost the station both replies. So if an earlier leader's write outlasts `transit_max_ms`, its exception 5 and later answer may pass for this write's. That hasn't been staged.

## Test
`successor_overlooks_exception_5` failed before the fix, and `an_exception_5_that_may_be_a_predecessor_s_lets_no_reply_confirm_the_next_write` before its second part.
