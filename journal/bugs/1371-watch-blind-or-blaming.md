# 1371: `watch` is blind after a restart, and blames a panel for a rounded value

## Found by
A model that read the manual and the journal.

## How it showed
A device that rounds a written value gets an `observed` event. After a restart, polls are ignored for a minute if the last write has no answer, and a change in an outage is only `polled` if any controller had a passed connection.

## Cause
The chain doesn't say what a device makes of a value. The summary lacks an unanswered write's addresses, and the ledger's fold doesn't know which controllers share a host.

## Fix
None. For the rounding, I had the leader excuse a value that polls showed within the timeout of a write, if none showed the written one. Two existing tests then failed, in which a real change follows a write closely. The gate sees the same packets in both cases, so I took it out: a missed alarm is worse than a false one.

So two histories look the same: a device takes 23 and holds 20, or it holds 23 until a panel sets 20 before the next poll.

The blind minute would need each unanswered write's addresses in the summary, and I didn't try that. A change that lasts is logged once the minute is over. I made no attempt at the third part either.

## Test
`a_value_that_the_device_rounded_accuses_nobody` and `an_unanswered_write_elsewhere_leaves_a_restarted_watch_its_sight` are expected to fail.
