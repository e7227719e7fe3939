# 1522: a pruned archive takes nothing of a chain that began afresh, and `archive` exits with 0

## Found by
A model that had written none of the product, on real nodes.

## How it showed
A cell was restored without its records. Each run then said `segments copied: 0`, so the cell had no backup.

## Cause
A copy that ends before the pruned start shares no hash with the archive. That was taken for a node that lags.

## Fix
Such a run exits with 2, and names both causes.

## Test
`a_node_that_still_has_pruned_records_does_not_archive_them_again`, which used to demand exit code 0.

## Cost
A node that really is that far behind fails its runs until it has caught up.

## Attempts
Telling the two apart by their times or terms would be one more guess.
