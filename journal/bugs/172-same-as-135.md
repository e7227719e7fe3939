# 172: Another way to bug 135

## Found by
A model that had written none of the product, as it tried the fixes for operators. The cause is its reading of the code,
and no second reader has checked it.

## How it showed
The tester met the fault of bug 135 again.

## Cause
See bug 135.

## Fix
It was fixed with bug 135.

## Test
That of bug 135.

## Cost
That of bug 135.

## Attempts
Those of bug 135.
