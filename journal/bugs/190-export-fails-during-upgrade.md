# An export failed for every cell that was not upgraded yet

## Found by
A model that was asked to break the first fixes.

## How it showed
The new `qgate export` exited with 2 against nodes of 49e09ef.

## Cause
It told them how many records it was owed, and they refuse a field that they don't know.

## Fix
After that very refusal, it asks again without the field.

## Test
`a_cell_that_is_not_upgraded_yet_can_be_exported` in `tests/audit/wholeness.rs`.

## Cost
Until a cell is upgraded, its exports may lack the newest records, as they could before.

## Attempts
None failed.
