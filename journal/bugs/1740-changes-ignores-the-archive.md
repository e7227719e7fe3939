# 1740: through the nodes, `--changes` didn't look for old values in the archive

## Found by
A model that had written none of the code, on real nodes.

## How it showed
A register was set to 1800, that segment was offloaded, and the register was set to 1900. `state` knew the old value, and `log --changes --from` gave `?` with a note.

## Cause
A node opened the archive only if the search's own range reached into it. The look back for old values stopped at the node's first record.

## Fix
When that look comes to the node's first record and still lacks a value, it adds the archive to its chain and goes on.

## Test
`a_node_looks_for_old_values_in_the_archive`.

## Cost
The first write ever to an address makes such a search go through the archive's outlines. If the archive can't be opened, the answer has its note as before.

## Attempts
None failed.
