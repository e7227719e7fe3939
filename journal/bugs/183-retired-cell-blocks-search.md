# A retired cell made every search of the plant incomplete

## Found by
A model that was asked to break the first fixes.

## How it showed
A cell was removed, and then its nodes. `/api/log` refused every search of the plant from then on, even of a later time.

## Cause
Nothing said when the cell had left.

## Fix
`init` writes that time into the roster's new table `retired`. A search that starts later isn't owed the cell, and nor is one whose `last` matches are all of a later time.

## Test
`a_search_of_the_time_after_a_cell_was_retired_does_not_miss_it` in `tests/audit/wholeness.rs`.

## Cost
Any other search still has the note, since the cell may have had a match. A cell that was retired under an older release gets the time of the first `init` after the upgrade.

## Attempts
The time of the cell's removal won't do, since its nodes may be reloaded much later.
