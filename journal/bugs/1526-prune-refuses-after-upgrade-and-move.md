# 1526: after an upgrade and a move, `prune` refuses the segments that 0.4.0 archived

## Found by
A model that had written none of the product, on real nodes.

## How it showed
It advised the setting `archive`, which all the nodes had.

## Cause
The values at those segments were only in the old nodes' folders. A new node reads on from the archive's newest outline, and so never makes the older ones.

## Fix
A node that is asked for values which it lacks works them out from the archive. `archive` also copies a node's values for the four segments that it reads again, if the archive lacks them.

## Test
`a_new_disk_works_out_the_values_that_an_earlier_version_did_not_archive` in `tests/audit/pruning.rs`.

## Cost
A node reads for at most 30 s in one run, so a long archive takes several.

## Attempts
Only the copying came first. It takes a month for a busy cell's quarter, and a move may come sooner.
