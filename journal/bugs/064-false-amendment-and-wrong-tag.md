# A false `amended` event, and another tag's name on a skipped row's register

## Found by
A model that tested the released program as separate processes, and had written none of it.

## How it showed
A slow write's only outcome was reported as an amendment. A register whose row was skipped got the name and scale of a more general tag.

## Cause
Any outcome two blocks after its write was taken for an amendment. A skipped row left no trace in the list.

## Fix
The search reads the blocks that can speak of the write, and looks for the doubt. A skipped row keeps its place, and hides more general tags in lines, searches, exports and `tags --csv`.

## Test
`only_a_doubt_is_amended_and_a_search_by_time_finds_that` and `a_skipped_row_still_takes_the_place_of_a_more_general_tag`, in `tests/audit/`.

## Cost
`tags --csv` prints a row named `(skipped)` for each skipped row that has a cell or a unit.

## Attempts
Refusing such a list would have stopped feeds that run today.
