# 136: a restore works only if the whole archive fits on each node

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
Only the newer segments were restored. The cell went on, but `archive` failed from then on, `status` showed damage that no peer could repair, and a node with a new disk never recovered.

## Cause
Nothing marked the older segments as released, so they counted as missing.

## Fix
A history with neither a tail nor a `released` file starts at its oldest segment, or at its newest parts if it has no segment. The manual says which files a restore needs.

## Test
The history's `a_restore_of_an_archives_newest_files_starts_where_they_do`.

## Cost
A node that loses its tail and its oldest segments together takes those for released. `verify` then asks for the archive.

## Attempts
None failed.
