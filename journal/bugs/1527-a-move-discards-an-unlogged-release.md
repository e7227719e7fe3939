# 1527: a move discards a release that was never logged

## Found by
A model that had written none of the product.

## How it showed
One node took a release without a quorum, and failed. The cell was moved off it. On its return it forgot the release, and no report tells of it.

## Cause
`forget_departed` drops a release whether or not the chain has it.

## Fix
**Open,** and nothing was tried. The node is no member any more, so it needs a way to hand a record to the cell's present nodes.

## Test
The case `move_loses_an_unlogged_release` shows it.
