# After 64 restarts of a peer, a write was forwarded twice

## Found by
A model that tested 49e09ef on real processes.

## How it showed
With `deadline_ms = 10000`, a node was cut off just after it had relayed a write, and another restarted 65 times within the deadline. The controller got the write again when the cut healed.

## Cause
That of [the write that was logged twice](034-logged-twice-after-restarts.md). Here the deadline had not passed.

## Fix
The same.

## Test
The same. It fails on any second record of the write, whatever its outcome.

## Cost
None of its own.

## Attempts
None failed.
