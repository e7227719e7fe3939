# 270: a record dated after the year 9999 aborted a search

## Found by
A model, while it wrote a test for [bug 183](183-retired-cell-blocks-search.md).

## How it showed
A search panicked as it printed such a record. Only a forged record or a wild clock has such a time.

## Cause
The time was clamped to the library's latest, in microseconds. The library refuses that value, and the JSON writer panics on an error from formatting.

## Fix
A time that is out of range is shown as the nearest one in range, which can't fail.

## Test
`a_search_of_the_time_after_a_cell_was_retired_does_not_miss_it` in `tests/audit/wholeness.rs` prints such a record, and panicked without the fix.

## Cost
None.

## Attempts
None failed.
