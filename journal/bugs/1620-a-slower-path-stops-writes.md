# 1620: a path that became 80 ms slower stopped a serial line's writes for good

## Found by
A model that wrote a test of recovery, in the line's model. It wasn't staged on real processes.

## How it showed
After the faults had ended, 14 of about 36 such seeds of an RTU gateway had no write served within 200 timeouts.

## Cause
The line kept the least round trip that it had ever seen, unless handshakes failed for a second (bug 1379). Here they passed, so each request looked like a stall. Each stall then demanded a new probe before the next write.

## Fix
The round trip is the least of the last three handshakes. Three answers in a row that each seemed stalled raise it too, and any quicker answer lowers it.

## Test
`every_kind_of_controller_is_soon_served_again_after_random_faults` fails without the fix, and passes. Of 20,000 seeds, all came back. Four without ids took longer than the test's 20 timeouts, and at most 37. In the one that we read, the unit's replies were withheld until silences had ended its debt.

## Cost
Three stalls in a row make the next one slower to be noticed, until an answer is quick again.

## Attempts
Going by the handshakes alone left 5 of those seeds shut, since their connections outlived the change.
