# 1519: an export took a repeat of a lot's id for its beginning

## Found by
A model that had written none of the code, on real nodes of 0.5.0.

## How it showed
The report lacked two changes, and exited with 0.

## Cause
An export has no earlier values, so the first repeat looked like a change.

## Fix
A part of a chain refuses a lot if it has no earlier value of the tag. At first I only added a warning, under which the page still said that nothing had changed.

## Test
The case `export_of_a_part_begins_a_lot_late`.
