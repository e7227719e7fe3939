# 375: After a pause, a retry gets exception 10 for a command that ran

## Found by
A model that had written none of the product, as it tried the last fixes at the gate.

## How it showed
A node was paused for 700 ms under a write. The station retried on the same connection, and was told that the command had not run.

## Cause
The connection left out the first answer, because the retry had repeated its id. The retry itself was dropped as late.

## Fix
The fix of [bug 344](344-retries-get-no-answer.md) had already ended it: the first answer does for any try of the same frame. By that of [bug 345](345-refusal-of-a-retry-that-ran.md), a refusal must hold for every try.

## Test
`the_first_answer_does_for_a_retry_unless_its_station_has_one_id_for_everything` covers that. The finder's script failed before that fix, and passes now.

## Cost
None.

## Attempts
None was needed.
