# 194: A missing log file can go unnoticed

## Found by
A model that had written none of the product, as it tried the fixes for operators. The cause is its reading of the code,
and no second reader has checked it.

## How it showed
One node lost the `.wal` file written since its last start, and another lost its disk. Confirmed writes that were not
yet signed vanished, and no loss was noted.

## Cause
`find_missing_file` in `folder.rs` misses the file when the checkpoint is at offset 0.

## Fix
Open. The folder needs evidence that the file was made.

## Test
None yet.

## Cost
None, since the code is unchanged.

## Attempts
None was made.
