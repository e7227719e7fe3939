# 1520: `verify` says nothing of a cell that an archive lacks

## Found by
A model that had written none of the product, on real nodes.

## How it showed
One cell's files were deleted from an archive. `verify` said `Intact`, and a restore would have started that cell with no records.

## Cause
It checked the cells that it found.

## Fix
The verdict's last line names each of the plant's cells of which the archive has no records.

## Test
`verify_names_the_cells_that_an_archive_lacks` in `tests/audit/archive.rs`.

## Cost
None. The exit code is still 0.

## Attempts
`NOT PROVED` would be a false alarm for the archive of one hall, and for each new cell's first hour.
