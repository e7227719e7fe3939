# 290: `feed --once` fails if its first round is slow

## Found by
A model that had written none of the product, as it tried the fixes for storage and the audit trail.

## How it showed
With a backlog or a slow receiver, it exited with 2 and said that a write had no outcome, half a minute after that outcome had come.

## Cause
The fix of bug 225 judged a round by when it ended, though a round shows the chain as it was when it began.

## Fix
Only a round that began after the 30 s can fail.

## Test
The case `slow_reader_fails_feed` failed without the fix, and passes with it. The finder's script passes.

## Cost
None.

## Attempts
The first one worked.
