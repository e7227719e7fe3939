# 377: A recognised resend gets no answer, and the next try runs

## Found by
A model that had written none of the product, as it tried the last fixes at the gate.

## How it showed
A resend waited for a paused leader, and its station tried again on that connection. The chain recorded the resend, but no answer left, and the third try ran.

## Cause
The connection left out the resend's answer, because the next try had repeated its id. It still counted as given.

## Fix
The fix of [bug 344](344-retries-get-no-answer.md) had already ended it: the first answer does for any try of the same frame.

## Test
`the_first_answer_does_for_a_retry_unless_its_station_has_one_id_for_everything` covers that. The finder's script failed before that fix, and passes now.

## Cost
None.

## Attempts
None was needed.
