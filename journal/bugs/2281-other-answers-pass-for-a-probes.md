# 2281: the answer to a keepalive or an extra probe passes for a later probe's

## Found by
A model that read a capture of a slow link, as it traced bug 2282. No release had it.

## How it showed
On a link whose round trip had grown from 85 to 300 ms, two connections took theirs to be 32 ms. Their proofs were dated about 300 ms too late, so a write that its station had given up could have run.

## Cause
Answers are counted against probes, and two kinds of segment drew an answer without being counted. One is the probe that hastens a receipt. The other is the kernel's keepalive, which a connection past the budget gets each second. While a queue lasted, each later answer then went to the probe after its own.

## Fix
Both are owed an answer. The kernel doesn't say when it sends a keepalive, so one is counted whenever it may have. One too many can only make a proof seem older.

At first the next look could give that answer up, by a time that an earlier quick answer had set. Another model found that by reading. Each segment that is owed an answer now clears that time.

## Test
`the_answer_to_an_extra_probe_dates_nothing_later`, `nor_does_it_if_the_queue_has_begun_since_the_last_answer` and `nor_does_the_answer_to_a_keepalive`. No case stages the wrong command on real processes.

## Cost
One more probe after such a segment, at times.

## Attempts
We expected this to end bug 2282 too, since the short round trips had doubled that host's budget. It didn't.
