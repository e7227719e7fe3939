# 1061: a lot's report covered the wrong time once older notes were offloaded

## Found by
A model that had written none of the code, on real nodes.

## How it showed
A lot whose first note had been offloaded had 0 writes in place of 1,104,000, and was "Guarded throughout". A comment on an offloaded lot gave that lot another's writes, and ended the running one. Beside that, a lot's id that was set at the controller's own panel began and ended no lot.

## Cause
A node turned to the archive only if it found no start for the lot. But the oldest note that it holds need not be the first. The search by tag read only writes, and not `observed` records.

## Fix
A copy that has offloaded records needs the archive for every lot, unless `--from` is given and it has the lot's beginning. Without the archive it refuses. An `observed` record counts as a confirmed write of the tag.

## Tests
`a_lot_keeps_its_period_once_older_notes_are_offloaded` and `an_id_that_a_poll_shows_begins_a_lot_and_ends_the_last` in `tests/audit/report.rs`.

## Cost
Such a report reads the index of every archived segment, so it fails while one is in cold storage.

## The second fix
A pruned archive or an export can't know the lots before its first record, so there a comment on one of those still passed for a new lot. Keeping every lot's id in the outlines would have grown without end, and not helped an export. So a note now says that it begins a lot, with `--begin`, and no other note ends the lot before. The cost is that option: a lot without it has no report in such a copy.
The test is `a_comment_on_a_lot_from_before_an_export_ends_no_lot_and_begins_none`.
