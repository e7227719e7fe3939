# The released program called every new export tampered

## Found by
A model that was asked to break the first fixes.

## How it showed
A sound export held a record of format 4, and the `verify` of 49e09ef said NOT INTACT.

## Cause
The export still named format 3.

## Fix
It names format 4, which that program refuses with exit status 2.

## Test
`an_export_names_a_format_that_readers_of_older_records_refuse` in `tests/audit/export.rs`.

## Cost
Whoever checks a new export needs the new program or the new `verify.py`.

## Attempts
None failed.
