# 1335: a new feed skips healthy cells' lines with no gap, and a long CEF line loses its marks

## Found by
A model that had written none of the product, on real nodes.

## How it showed
While one cell was down, `feed --skip-history` exited at each start. It then began at the moment when that cell came back, without five writes of another. A repeated write of 256 coils lacked `repeat` in CEF.

## Cause
The first error ended the placing before any place was saved. `cs6` was cut at 1,023 bytes, and `old_values` sorts before the marks.

## Fix
The state file first notes the feed's start for every cell. Those that answer are placed at their ends. Any other is placed later, at its first line from a minute before that start.
The longest fields of `cs6` give way until it fits, so it also stays JSON.

## Test
`a_cell_that_is_down_at_the_start_skips_only_what_was_logged_before` in `tests/audit/feed.rs`, and the test in `feed/cef.rs`.

## Cost
Such a cell may send up to a minute of older lines.

## Attempts
Placing the late cell at its end would repeat the bug for a cell that was only cut off from the feed.
