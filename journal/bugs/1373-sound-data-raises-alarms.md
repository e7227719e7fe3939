# 1373: sound data raises alarms

## Found by
Three models that had written none of the product, on real nodes.

## How it showed
A report on any export said `NOT PROVED`. A prune made a running `archive` or `verify` report missing records. After an offload, writes in flight at the segment's end showed as `amended`. Bug 1272 is the fourth.

## Cause
The report looked for heads in a copy that ends before them. Both commands went by a listing from before the prune. Every write before a copy's first record was taken to have been in doubt. A starting point's signers had to hold the cell as far as its note, which a restore can lose.

## Fix
The report takes the heads that the export was checked by. Both commands start over if a failure coincides with a later start of the archive. A write that the first segment's summary lists as open was in no doubt. A starting point needs signers who held the cell at that point.

## Test
`a_report_on_a_sound_export_is_intact`, `a_prune_raises_no_alarm_in_a_command_that_is_reading_its_segment`, `a_starting_point_counts_even_if_its_signers_left_before_its_note`, and the set-up `offloaded` in `tests/audit/feed.rs`.

## Cost
A `verify` that meets a prune runs twice.

## Attempts
A lock between `prune` and its readers can't work in a bucket.
