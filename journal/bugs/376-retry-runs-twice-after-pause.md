# 376: After a pause, a retry on the same connection runs twice

## Found by
A model that had written none of the product, as it tried the last fixes at the gate.

## How it showed
A node was paused for 700 ms under a write. The second try was dropped, and the third ran the command again.

## Cause
The connection left out the first answer, because the retry had repeated its id. It still counted as given.

## Fix
The fix of [bug 344](344-retries-get-no-answer.md) had already ended it: the first answer does for any try of the same frame.

## Test
`the_first_answer_does_for_a_retry_unless_its_station_has_one_id_for_everything` covers that. The finder's script failed before that fix, and passes now.

## Cost
None.

## Attempts
None was needed.
