# 4402: 0.7.0 called a sound archive NOT INTACT

## Found by
A model that tested the first build of level 8 beside a real 0.7.0.

## How it showed
It took the block with the `upgraded` note for damage.

## Cause
The internals said that `archive` marks its folder with the level, and no code did. The test had copied that file by hand.

## Fix
`archive` puts a confirmed node's level in the folder, and refuses one of a level that it can't read. With a shared archive, the first hall to be confirmed thus shuts out all readers of 0.7.0. A bucket has no mark.

## Test
`a_confirmed_upgrade_raises_the_cell_and_ends_the_way_back`, which now runs `archive`.
