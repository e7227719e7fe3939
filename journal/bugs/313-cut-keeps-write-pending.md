# 313: A controller's cut cable keeps a write pending for its whole timeout

## Found by
A model that had written none of the product, as it tried the fixes for resends.

## How it showed
With `timeout_ms = 60000`, a neighbour's write reached the feed after 60 s, where it took 2 s before the fix of bug 238.

## Cause
A write that a connection still carries is not called in doubt, even when pings fail. The feed sends a cell's lines in order, so it waits.

## Fix
Open. Nothing false is recorded, and the default timeout is not affected.

## Test
None.

## Cost
None, since the code is unchanged.

## Attempts
None was made.
