# 1333: nothing notices damage to the archive's revisions or first values

## Found by
A model that had written none of the product, on real nodes.

## How it showed
A bit flipped in a revision's file, or in a pruned archive's first `.values`. `archive` and `verify` exited with 0, while `log` lost its tags and `state` its older values.

## Cause
Revisions were copied by name and never read again. A reader passes over an outline that it can't use, and `verify` did the same for the one that can't be rebuilt.

## Fix
`verify` reads every revision in its places. It says `NOT PROVED` of an archive that lacks one which its chain names, or lacks whole values at its start.
Each `archive` run checks those values and four revisions in turn, and copies either again once the bad file has been moved away.

## Test
`a_revision_that_is_damaged_or_missing_in_the_archive_is_reported_and_copied_again` and `damage_to_the_oldest_values_is_reported_and_a_node_puts_them_back`.

## Cost
A few more requests in each run. An archive whose plant has really lost a revision stays `NOT PROVED`.

## Attempts
Mending the file in place would break the rule that nothing in an archive is overwritten.
