# 180: The first run of the archiver fills a bare mount point that the machine lists

## Found by
A model that had written none of the product, as it tried the fixes for operators.

## How it showed
The first `qgate archive --keep-days` after an upgrade ran while the share wasn't mounted, and moved history into the bare mount point.

## Cause
The only evidence of a share was the mark that an earlier run had left, and 0.3.0 left none. This is what bug 16 had left open.

## Fix
The archiver refuses a place at or below a mount point that `/etc/fstab` lists and that isn't mounted. That needs no earlier run.

## Test
The case `archive_fills_listed_mount_point` failed without the fix, and passes with it.

## Cost
Two small files are read in each run.

## Attempts
See [bug 16](016-archive-hides-or-deletes-history.md).
