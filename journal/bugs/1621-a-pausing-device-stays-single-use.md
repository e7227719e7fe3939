# 1621: after one fault, a device with `gap_ms` got a new connection for each request for good

## Found by
A model that wrote a test of recovery, in the line's model. It wasn't staged on real processes.

## How it showed
On a path of 80 ms, the line had made 298 connections after 90 s, and lost every second poll.

## Cause
A line that doubts that its device serves a second request tries one now and then. It did so only if it could send at once, which the pause never allowed.

## Fix
The trial waits for the pause.

## Test
`every_kind_of_controller_is_soon_served_again_after_random_faults` showed it in seed 600, and passes.

## Cost
None.

## Attempts
None failed.
