# 122: A disk that hung outright was reported nowhere

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A follower's disk finished no flush for 70 s. `status` showed three nodes up, so another was stopped by plan, and every write was lost.

## Cause
A flush was timed only when it ended.

## Fix
Each node reports the age of its oldest unfinished flush. After a few seconds, `status` names the disk, shows the node as `recovering`, and counts it for no quorum. The metric `qgate_cell_flush_stalled` feeds the alert `QgateDiskStalled`.

## Test
`a_disk_that_never_ends_a_flush_is_named`, in `crates/qgate/tests/field/health.rs`, and `a_stalled_disk_is_named_and_counts_for_no_quorum`, in `crates/tools/admin/tests/port/status.rs`.

## Cost
None.

## Attempts
Reading the clock for each flush broke a request's budget of clock reads, so the snapshots time it. A fourth state for nodes would have been clearer, but scripts rely on the three.
