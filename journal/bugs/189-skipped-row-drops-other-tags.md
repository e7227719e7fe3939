# One skipped row removed tags that it didn't touch

## Found by
A model that was asked to break the first fixes.

## How it showed
A BCD value at register 40 of unit 2 took the general tag at 41 from that unit, and both tags from every unit in an export.

## Cause
Every type that tags lack counted as four registers, and an export left out a tag that was hidden in any unit.

## Fix
The common narrow types have their own widths. An export names the units in which a tag is hidden.

## Test
`an_export_keeps_a_tag_for_the_units_in_which_no_skipped_row_hides_it` and `a_skipped_row_still_takes_the_place_of_a_more_general_tag` in `tests/audit/tag_lists.rs`.

## Cost
A type of unknown name still counts as four registers, since a wrong name is worse than none.

## Attempts
None failed.
