# 1529: a pipeline under one id never recovered

## Found by
A model that tested 0.5.0 on real processes.

## How it showed
After one kill, a station with three writes open under a fixed id had 569 closes and no confirmation in 28 s, while 427 writes ran.

## Cause
Its resend was a duplicate, which closes the connection. The new write behind it ran unanswered, and was the next duplicate.

## Fix
A write that follows a suspected repeat within 100 ms, on its connection and under its id, waits for that verdict. If the repeat is dropped, so is the write, as `id_in_use`.

## Test
`write_that_is_pipelined_behind_a_duplicate_under_one_id_does_not_run`. The first script now has 4 closes, all within 0.7 s, and 1,736 confirmations.

## Cost
Two more verdicts in the judge.

## Attempts
The first version counted broadcasts too, which have no reply to miss. A testing model showed a held-back broadcast costing the 8 writes behind it.
