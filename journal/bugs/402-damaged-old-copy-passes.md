# 402: a damaged old copy passed the check before a move

## Found by
A model that was asked to break the fix of bug 383, on real nodes.

## How it showed
A former node held an abandoned chain with one flipped bit. The sound node left for it, and it then halted.

## Cause
A copy that couldn't be read to its end was taken for none, or compared only up to its damage. The node later salvaged more than that.

## Fix
A node refuses to prepare for a cell whose old copy it can't read to the end, and names the cure.

## Test
The end of `a_former_node_adds_no_lost_records_to_the_archive` in `tests/node/moves.rs`.

## Cost
A damaged copy of the right chain must be moved away too.

## Attempts
None failed.
