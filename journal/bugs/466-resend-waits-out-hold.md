# 466: a resend waits out a new leader's hold, and runs

## Found by
A model that was asked to break the fix of bug 430, on real nodes.

## How it showed
The leader lost its cable to the controllers after a write's acknowledgement, and the lead moved. A resend that came just before the old leader's timeout ran again, in 3 of 3 tries.

## Cause
Without a source address, an unanswered write was listed early only if a peer had been lost. This one was listed at its timeout, when the resend had passed the leader's check and lay in the queue.

## Fix
A write that is unanswered for over a deadline is listed after any change of leader, as it already was with a source address.

## Test
The simulator's `resend_that_waits_out_a_new_leader_s_hold_is_not_run` fails without the fix and passes with it. So does the finder's script.

## Cost
After a move of the lead, a repeat of a slow write is dropped until that write's answer has been reported.

## Attempts
The first one worked.
