# 1525: an export from a folder lacks the offloaded part of its range, with no word

## Found by
A model that had written none of the product, on real nodes.

## How it showed
Two of a range's three writes were missing, and the command gave no warning.

## Cause
It warned only if the export began at the folder's very first record, and a record of outcomes has no time to match.

## Fix
It asks `reaches_archive`, as the nodes do.

## Test
`an_export_says_that_it_lacks_offloaded_records_whatever_its_folder_begins_with` in `tests/audit/archive.rs`.

## Cost
None.

## Attempts
Only this one was tried.
