# 2201: the state of a hall omitted a new cell in silence

## Found by
The model that fixed [bug 2140](2140-a-lagging-node-denies-what-it-lacks.md).

## How it showed
A lagging node, or `qgate state` with an old plant file, gave a hall's state without a cell that a later revision had put in that hall.

## Cause
Only searches compared their cells with those of later revisions.

## Fix
A hall's state does so too, and has the same note for each such cell.

## Test
`a_halls_state_names_a_cell_that_a_later_revision_has_added`.
