# 134: a restore with one cut part drops the sound ones, and starts a second chain

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
The newest of an archive's three parts lacked its last 100 bytes. The restored nodes kept none of the 9,000 writes in the other two, and took writes on a new chain with no loss noted.

## Cause
A restore read all the parts as one, and gave up on all if one didn't parse. With no record, the cell then passed for new.

## Fix
A restore leaves out each part that it can't parse, and picks again among the rest. It keeps the records before the first bad one, with their heads.
A damaged folder [no longer passes for a new cell](014-loss-passes-unnoted.md), even with no record left.

## Test
The history's `a_restore_keeps_every_part_before_a_bad_one`.

## Cost
A restore reads the parts twice.

## Attempts
None failed.
