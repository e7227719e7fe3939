# 235: one write for a slow controller keeps later refusals off the disk

## Found by
A model that tested commit 373e9f8 on real processes, and had written none of it.

## How it showed
A node without a quorum took a write for a controller with a deadline of 5 s, and then refused 20 for a prompt one. It was killed a second later, and none of the 20 entered the chain.

## Cause
The node put its refusals on its disk in order, and stopped at the first write that was still waiting.

## Fix
It passes over such a write, and comes back to it.

## Test
`slow_write_hides_refusals` in `tools/faults/cases` was seen to fail before the fix and to pass after it.

## Cost
While such a write waits, each sweep walks the records behind it.

## Attempts
None failed.
