# 1840: the manual's steps didn't delete a removed cell's records

## Found by
A model that had written none of the product, on real nodes. 0.5.0 has it too.

## How it showed
The manual said to delete the cell's history on one node after another. Each copied it back from its peers, and the next run of `archive` brought back all 40,001 writes.

## Cause
The nodes go on repairing a removed cell's chain, and the steps took no account of that.

## Fix
The manual now has all three stopped at once, and says what that costs.

## Test
Only the finder's script covers it. Its control follows the new steps, and leaves no record.
