# 180: Bug 16 in the first run after an upgrade

## Found by
A model that had written none of the product, as it tried the fixes for operators. The cause is its reading of the code,
and no second reader has checked it.

## How it showed
The first archive run after an upgrade showed the fault of bug 16.

## Cause
See bug 16.

## Fix
Open, with bug 16.

## Test
`first_archive_fills_mount_point` stages a first run, but not the upgrade.

## Cost
None, since the code is unchanged.

## Attempts
None was made.
