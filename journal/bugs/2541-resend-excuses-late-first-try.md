# 2541: the plant's checker let a resend excuse a late first try

## Found by
A model that read the checker.

## How it showed
A client's first try ran after its timeout, and its resend was held back. The checker gave the one arrival to the latest frame that could have caused it, and found it on time.

## Cause
A command's frames have the same bytes, and nothing told them apart.

## Fix
Each frame's record has the client's port, and so does the log. On one connection, frames are logged in their order. An arrival now goes to the frame that its record names.
The old guess remains where a write in doubt leaves open which record arrived, or where only some of one connection's frames were logged.

## Test
`a_resend_that_was_held_back_does_not_excuse_a_first_try_that_ran_late`, which found nothing before the fix.
