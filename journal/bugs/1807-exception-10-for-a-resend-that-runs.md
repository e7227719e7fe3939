# 1807: a station with counted ids reads exception 10 for a resend that runs

Fixed in 0.7.0, as the last section says. The others describe 0.6.0.

## Found by
A model that had written none of the product, on real processes. 0.5.0 has it too.

## How it showed
A Linux station on an old, probed connection sent a write into a cut of 0.45 s, and gave it up. The write arrived at 0.63 s, was dropped as `late`, and got exception 10, which lay unread. The station resent the frame 0.7 s after its timeout and read that exception, but the resend ran. A resend without a pause did no harm.

## Cause
By reading: for a write in doubt, only the arrival is dated back. The time at which its answer is overdue still counts from when it came, so the refusal passes for timely, and nothing suggests that the resend may have crossed it.

## Fix
The bug is open, and no fix has been tried. A write that is dropped in doubt could get silence, or its refusal could count as overdue.

## Test
The case `resend_runs_after_unread_exception_10` is expected to show it.

## In 0.7.0
Exception 10 spends its id, even a counted one, so the resend doesn't run and its connection closes.

The tests are the case and `a_write_under_the_id_of_a_refusal_does_not_run`.
