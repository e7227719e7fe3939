# One late reply on a line without ids shifted all later answers

## Found by
Several models that tested 49e09ef.

## How it showed
After one reply that outlasted `timeout_ms`, polls got other registers' values, and rejected or unheard writes were confirmed. It took a late exception, a stall of several timeouts, a second unit, `reuse_connections = false` or `answers_reads = false`.

## Cause
One reply of the probe's shape, from any unit, counted as proof that nothing was owed. Only the last lost probe was remembered, the demand lapsed after 1 or 8 tries, and lines without reads or without reuse had no rule at all.

## Fix
The line keeps each unit's lost requests, and withholds any reply that could be one of theirs. [Replies without ids](../replies-without-ids.md) has the rule.

## Test
`one_stall_shifts_no_answer_however_long_it_lasts` and the four tests after it, in `device-io/tests/line/model/late_replies.rs`.
What is left is shown by `two_stalls_shift_answers` in `tools/faults/cases`, as a known issue.

## Cost
Nothing if the probe's answer is unmistakable. Otherwise one answer is withheld, and the line waits for another `timeout_ms`. A dead unit's first failure costs two timeouts where it cost one.

## Attempts
None failed. A unit that stalls past `timeout_ms` twice in a row can still shift the answers.
