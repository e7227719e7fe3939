# 66: The console's Audit page skipped rows, and gave false counts, messages and notes

## Found by
A model that had written none of the product, in a browser, on commit 49e09ef.

## How it showed
- "Newer" skipped the writes that had come meanwhile, and "Older" could end on "Nothing in the log matches".
- "100 found" was the number of rows loaded, and "Live at" ticked above rows that never refresh.
- A mistyped controller, a bad list of tags or a cell without the tag read as "no such tag". A former name gave rows and a failure together.
- Notes named six cells at most, called damage "no node answered", or appeared far out of sight.
- A write to half of a tag lost its old value, and a steady value showed the change `? → 5`.
- Spreadsheets took `sep-1` for a date, and every semicolon gained an apostrophe.
- A link could filter the rows unseen, 30 February was 2 March, and a hint for no match stood beside matches.

## Cause
One cell's list had pages of its own, whose first had no fixed end. A search of the plant goes back in steps, and the node judged names and gave hints for each step as if it were the whole. A pending write made its addresses unknown even if it only repeated their values.

## Fix
Every list now only grows, from the node's cursor, and its heading says whether it is complete and when it was made. A name that the plant file lacks is searched in one step, as the command does, and hints wait for the end. The rest were each mended where they arose.

## Test
`the_console_says_no_more_than_is_known` and `the_console_works_in_a_browser`, in `crates/qgate/tests/admin/console.rs`. `a_repeat_behind_a_pending_repeat_is_no_change` and `a_name_is_kept_from_becoming_a_date_and_other_text_is_left_alone`, in `crates/qgate/tests/audit/`.

## Cost
One cell's list has no pages to bookmark. CSV puts `'` before a name like `sep-1`.

## Attempts
None failed. Each step still waits 1.5 s for a paused node, so a sparse search is slow meanwhile. The notes for a new disk and for damage name both possible causes, and don't say which it is. A pending repeat that opens a block can still show `?`. These three were looked at again and left, since none is a false answer: each says less than could be known, or says it late.
