# A search for changes skipped a broadcast

## Found by
A model that was asked to break the first fixes.

## How it showed
Unit 1's register was set to 100, to 200 by a broadcast, and to 100 again. If another unit's register of that number was written meanwhile, `--changes --from` hid the last write.

## Cause
Reading backwards skips a run whose writes tell nothing new. A broadcast counted as such once any one unit had a later value.

## Fix
`Values::outdates` lets only a later broadcast outdate a broadcast.

## Test
`a_broadcast_ends_an_old_value_though_another_unit_was_set_since` in `tests/audit/old_values.rs`.

## Cost
None.

## Attempts
None failed.
