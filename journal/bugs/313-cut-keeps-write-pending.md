# 313: A controller's cut cable keeps a write pending for its whole timeout

## Found by
A model that had written none of the product, as it tried the fixes for resends.

## How it showed
With `timeout_ms = 60000`, a neighbour's write reached the feed after 60 s, where it took 2 s before the fix of bug 238.

## Cause
A write that a connection still carries is not called in doubt, even when pings fail. The feed sends a cell's lines in order, so it waits.

## Fix
Only a connection whose path works is waited for. Once its hold has ended and pings go unanswered, the write is called in doubt, and is amended if the answer comes after all.

## Test
The simulator's `write_in_a_cut_cable_is_in_doubt_long_before_its_timeout` fails without the fix and passes with it.

## Cost
None. A write that the controller has acknowledged still waits for its answer, for up to `timeout_ms`.

## Attempts
The first one worked.
