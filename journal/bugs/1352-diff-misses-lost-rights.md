# 1352: `diff` doesn't say that a station loses its rights with a hall or a name

## Found by
A model that had written none of the product, on the released program.

## How it showed
A cell moved to another hall, or an oven was renamed. `diff` named no loss, and the station's writes were denied after `apply`.

## Cause
Only stations whose own section had changed were compared, and a logged write was judged under its old name.

## Fix
All stations are compared at a controller whose hall or name changes, and a controller is followed by its port. `diff` also counts the writes under a name that it can no longer place.

## Test
`a_trial_finds_the_rights_that_go_with_a_hall_or_a_name`.

## Cost
None, apart from more comparisons at those controllers.

## Attempts
The first fix followed the device's address. Another model showed that this missed a controller whose name and address both changed, and invented a loss when two addresses were swapped. Its two cases are kept.

Going by the port alone was wrong too, as a second model showed: stations at a floating address never use it. That address now counts first (`diff_goes_by_an_unused_port`). A station that uses only a `tls_port` is still judged by the plain port.
