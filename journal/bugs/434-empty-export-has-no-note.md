# 434: an export of a time in a release or a loss only said that it was empty

## Found by
A model that tested the tools for operators, on real nodes.

## How it showed
`qgate export` said that the range holds no records, which reads as if nobody had written. A search of that time had the note.

## Cause
The fix of [bug 357](357-export-omits-release.md) looked for holes only once there were records to export, and such times mostly have none.

## Fix
The refusal now carries the notes that a search of that time gives.

## Test
`an_export_of_a_time_without_records_tells_of_a_release_or_a_loss` in `crates/qgate/tests/audit/releases.rs` was seen to fail without the fix. The finder's script passes.

## Cost
None.

## Attempts
The first fix left out a range that is archived, as another model found. `a_folder_takes_over_old_segments` now asks for one, and was seen to fail without that part.
That part then hid the note of a release, so both are now given. `a_release_is_noted_however_much_was_forwarded_before_or_after_its_note` was seen to fail before.
