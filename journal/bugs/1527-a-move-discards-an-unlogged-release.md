# 1527: a move discards a release that was never logged

## Found by
A model that had written none of the product.

## How it showed
One node took a release without a quorum, and failed. The cell was moved off it. On its return it forgot the release, and no report tells of it.

## Cause
`forget_departed` dropped a release whether or not the chain had it.

## Fix
The node keeps the release, and the order that names its person, until it has [handed them to the cell's present nodes](../records-without-a-quorum.md#after-a-move). One of those logs the release, unless the chain shows it as ended already. It logs an end too if none of the three is released.

## Test
The case `move_loses_an_unlogged_release` was an expected failure.

## Cost
Such a release counts until the old node is back, since nobody knows when the cables were put right.
