# 176: A bad sector in a node's small files names no cure

## Found by
A model that had written none of the product, as it tried the fixes for operators.

## How it showed
With an unreadable sector in `known-keys` or `roster`, the node exited with the bare error of the disk. The same was true of `released` and
`rules.owed`.

## Cause
These four were read with `fs::read`, and not with `durable::salvage`.

## Fix
A bad sector is now damage in them too. The node passes over the lost lines of `rules.owed`. For the others it names the file and the cure, as it does
when one reads back wrong.

## Test
The case `bad_sector_names_no_cure` spoils each file below btrfs, which then fails the read. It failed for all four without the fix, and passes with
it.

## Cost
CI needs btrfs-progs. The node still waits for an operator in three of the four cases.

## Attempts
I weighed setting the file aside and going on, as on a new disk. These files are what stops an old key folder from undoing a replaced key or a move,
so only an operator can say that they aren't needed. The case first hung, since it waited for health with no controller running.
