# 308: `archive` fills a bare mount point that fstab names through a link

## Found by
A model that had written none of the product, as it tried the fixes for storage and the audit trail.

## How it showed
As in bug 180.

## Cause
That fix compared the archive's resolved path with the table's unresolved one.

## Fix
It resolves the mount points that aren't mounted.

## Test
The case `archive_fills_listed_mount_point` now goes through a link. It failed without the fix, and passes with it. The finder's script passes.

## Cost
None.

## Attempts
Resolving every entry could hang on another share whose server is down.
