# 410: a planned stop drops a prompt controller's writes

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
A cell with a source address had devices that are slow to poll. At a planned stop, a prompt controller lost its writes for 1.25 s. This came with the second fix of bug 359.

## Cause
A slow poll also starts the wind-down, which stops no polls. And a controller counts as slow until it has answered 16 writes.

## Fix
None yet. Only a slow write should start it, and only for its own controller.

## Test
None yet.

## Cost
None.

## Attempts
None has been made. The cause is from the finder's reading of the code.
