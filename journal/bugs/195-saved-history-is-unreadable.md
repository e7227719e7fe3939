# 195: No command reads a saved history folder

## Found by
A model that had written none of the product, as it tried the fixes for operators. The cause is its reading of the code,
and no second reader has checked it.

## How it showed
The manual said to save only `history/CELL` of a halted node. No command could then read the lost records.

## Cause
Readers take a whole data folder.

## Fix
The manual now says to copy the whole data folder first, as the control run of the tester did.

## Test
None yet.

## Cost
None, since the code is unchanged.

## Attempts
None was made.
