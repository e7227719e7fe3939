# 314: A short stall silences a repeated broadcast

## Found by
A model that had written none of the product, as it tried the fixes for resends.

## How it showed
A station sent one broadcast with id 0 every 200 ms. Its node stalled for 30 ms under one, and the later ones were all dropped as `duplicate`.

## Cause
Since the fix of bug 91, a write with a reused id that ends in silence on a disturbed node makes its repeats suspect. A broadcast always ends in
silence.

## Fix
A broadcast with a reused id that is known to have been forwarded makes no repeat suspect.

## Test
The case `stall_silences_broadcasts` failed without the fix, and passes with it. The finder's script passes.

## Cost
None, since [bug 441](441-unit-0-taken-for-broadcast.md) confined this to controllers with `broadcast_unit_0`.

## Attempts
The first one worked.
