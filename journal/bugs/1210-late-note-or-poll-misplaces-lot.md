# 1210: a note or a poll that was logged late misplaced its lot

## Found by
A model that had written none of the code, on real nodes.

## How it showed
- A controller set its own lot id, which `watch` logged up to 10 s later. The lot's report lacked the recipe that was written in between, and said that nothing had changed.
- A cut node logged a lot's first note when it returned. The report began at the note's time, but lacked the writes up to its record.
- Such a node logged an end that another had taken long before. The report then had the next lot's setpoint, under a period that ended before it was written.
- With a `--from` inside a lot of notes, the report was empty.

## Cause
A lot's period came from the times of its first and last records, and its writes from their places in the chain. Notes before `--from` were ignored.

## Fix
A lot begins at the earliest time that it may have, and has every write since. For a poll, that is when the old id was last seen. It ends only at a record, and its period reaches to its last write. A note that is dated before the lot's last beginning or end can only make the lot begin earlier.

Placing an end by its time was the other option. A node whose clock is behind would then cut the last writes off. So an end that only a cut node took leaves the lot running until that node returns, and the page's period shows it.

## Tests
`a_note_that_is_logged_late_leaves_a_lot_the_writes_of_its_period`, `an_id_that_a_poll_shows_begins_a_lot_and_ends_the_last` and `times_choose_among_the_runs_of_a_lot_that_begins_twice` in `tests/audit/report.rs`.
