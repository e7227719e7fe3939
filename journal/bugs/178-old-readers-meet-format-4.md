# 178: Readers of 0.3.0 fail on record format 4

## Found by
A model that had written none of the product, as it tried the fixes for operators. The cause is its reading of the code,
and no second reader has checked it.

## How it showed
An old feed and an old `verify` failed on the records of upgraded nodes. The old `verify` called a new archive not
intact.

## Cause
They do not know format 4, and do not tell an unknown format from damage.

## Fix
The released readers cannot be changed. The upgrade steps replace every reader before the nodes.

## Test
None yet.

## Cost
None, since the code is unchanged.

## Attempts
None was made.
