# 4394: after one late answer, no resend of an ignored write runs

## Found by
A model that reviewed the fixes of 4015, 4031 and 4032, on real processes.

## How it showed
A controller answered one write after the gate's probe. It later ignored another, whose resend got silence. That ran on 0.7.0.

## Cause
Since 4031, an answer out of order ends all such proofs on that connection, for all its units.

## Fix
It is open. A controller that has answered out of order may do so again, so its answer to a probe shows nothing. Undoing that part of 4031 would run slow commands twice, which is worse. The promise now states the condition.

## Tests
`one_late_answer_stops_all_resends` is expected to fail.
