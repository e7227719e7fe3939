# 1306: exception 10 for a command that ran

## Found by
Several models that tested 0.5.0 on real processes.

## How it showed
A follower was cut off as the controller ran a dose. Its station polled 300 times and retried, and got exception 10. In bug 503, an old exception crossed a retry that then ran.

## Cause
A node took any write at the end of a count of 256 ids for new, and refused it with no leader's verdict. Nothing looked whether a refusal had arrived before its id came again.

## Fix
Only a leader gives exception 10, once the write's time is up. A write under the id of a refusal that is unacknowledged, was repeated or left late is dropped, and its connection closes.

A station that gives up on an answer which its TCP then takes can still get exception 10 for its retry, since the first try has a receipt. 20,000 seeds of `--repeats` counted 904 exceptions for commands of which some try ran, before or after. They were not traced one by one.

A first try that a cut keeps until its retry has been refused can still run, even at a `run_once` address. That failed one of 10,000 fresh seeds. It is a form of bug 90.

## Test
`node_without_a_quorum_tells_of_no_drop` and `retry_does_not_run_after_it_has_got_the_refusal_that_a_cut_kept`. The checker's excuse for a crossed refusal is gone.

## Cost
Stations get silence without a quorum, in overload, and for a write that is dropped early.

## Attempts
[The design](../receipts-need-evidence.md) has the attempt to repeat the refusal.
