# 1516: a lot whose first note was lost counted as guarded

## Found by
A model that had written none of the code, on real nodes of 0.5.0.

## How it showed
After a restore, only the end note was left, and the report said that nothing had changed.

## Cause
The first note that survived was taken for the lot's first.

## Fix
A lot without a beginning starts where the last loss does, unless another lot's note lies between.

## Test
The case `lot_whose_beginning_was_lost_is_guarded`.
