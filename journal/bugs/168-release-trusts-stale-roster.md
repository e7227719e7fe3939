# 168: `release` fails on a roster that is older than a move

## Found by
A model that was asked to break the first fixes.

## How it showed
On a computer whose key folder was copied before a move, `release` failed for every cell. While the file still listed the old node, it missed the new one, which went on forwarding.

## Cause
The fix of bug 127 placed the cells by the local roster alone, and failed for the whole plant if one cell had a node that the file lacked.

## Fix
`release`, `accept-loss` and `declare-lost` first take in the rosters of the running nodes, and so does `status` if a move seems pending. No cell's place is an error for them or for `export`: a member that the file lacks is a node that can't be reached.

## Test
`a_release_finds_a_cell_that_has_moved_since_its_roster_was_copied`, in the node tests.

## Cost
`release` and `declare-lost` take 1.5 s longer if any node of the plant is silent.

## Attempts
None failed.
