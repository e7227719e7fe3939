# 1083: a pause just before a send shortened the request's timeout

## Found by
The simulator's checker `RepeatsHeldBack`, with `--repeats` in the seed 903044902 of 18cf30d7. A model traced it.

## How it showed
A leader was paused for 7.5 ms between its look at the clock and its send. It gave the write up after 242 ms of a timeout of 250, logged the receipt `timed_out`, and ran the retry.

## Cause
The line corrects a request's time of sending from the kernel, and left its timeout where it was.

## Fix
The timeout moves with that time.

## Test
`a_pause_just_before_a_write_leaves_takes_nothing_from_its_timeout` fails without the fix and passes with it. It was not shown on real processes.

## Cost
None.

## Attempts
None.
