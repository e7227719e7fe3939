# 411: a planned stop starts queued slow writes, and cuts off the last

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
In a cell with a source address, the leaving leader sent queued writes until its 2.5 s were over. The last one ran, was logged `in_doubt`, and its retries got silence.

## Cause
The wind-down of bug 359 refuses only new writes.

## Fix
None yet. It should give up the queue too, as a release does.

## Test
None yet.

## Cost
None.

## Attempts
None has been made. The cause is from the finder's reading of the code.
