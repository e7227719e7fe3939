# 333: a node that missed its replacement never learns of it

## Found by
A model that paused nodes at random under `a_move_that_was_cut_short_goes_on`, in search of [a rare failure](097-tests-that-failed-now-and-then.md).

## How it showed
In 7 of 90 runs, the old node was still starting while `qgate move` finished. It went on guarding the cell, with its ports open, and refused every write.

## Cause
Only the command or a new bundle told a replaced node. Its former peers refuse its links.

## Fix
While the plant file wants a cell on other nodes, each of its present nodes asks those for their rosters every 2 s, and takes up any later move.

## Test
`a_node_that_missed_its_replacement_finds_out_by_itself` in `crates/qgate/tests/node/moves.rs` was seen to fail without the fix.

## Cost
A connection every 2 s to each of those nodes, while a move is pending.

## Attempts
None failed. A node whose plant file is from before the move has nobody to ask, and still needs its bundle.
