# 2320: the answer that follows exception 5 confirmed a successor's write

## Found by
A model that had written none of the product, by reading and then on real processes.

## How it showed
A write-only unit with `after_exception_5 = "answer"` put a write off, and the lead moved. The next write to that address was confirmed by the first one's answer, although the unit rejected it.

## Cause
A new leader trusts a confirmation unless the chain shows an unanswered write to that unit, and exception 5 counted as an answer. The wait for the real one lived only in the old leader.

## Fix
The summary keeps a write that ended with exception 5 as owed.

## Test
`slow_answer_confirms_successors_write` failed before the fix.

## Cost
After a change of leader, a unit whose last write got exception 5 is treated like one whose last went unanswered.
