# 1528: `archive --keep-days` fails just after it has deleted a node's pruned segments

## Found by
A model that had written none of the product, on real nodes.

## How it showed
It exited with 2, once, and advised an option that it doesn't have.

## Cause
It went on reading the chain as it had opened it before the deletion.

## Fix
It opens the chain again.

## Test
`a_node_that_still_has_pruned_records_does_not_archive_them_again` in `tests/audit/pruning.rs`.

## Cost
None.

## Attempts
Only this one was tried.
