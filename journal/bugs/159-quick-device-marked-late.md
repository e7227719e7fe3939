# Timely writes to a device that is mostly quick were marked late

## Found by
A model that was asked to break the first fixes.

## How it showed
The second of two set points was read after 33 ms, and marked as late by 15 ms.

## Cause
A missing acknowledgement of a quick device counted as a stall. Such a device delays it while it is busy.

## Fix
The write is marked only if a ping goes unanswered too. See [bug 89](089-late-writes-look-prompt.md).

## Test
The simulator's tests in `stalls.rs`. On real processes, 0 of 15 such writes are marked, where all were.

## Cost
See bug 89.

## Attempts
None failed.
