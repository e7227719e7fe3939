# 299: A draft cell that leaves with its nodes marks every search

## Found by
A model that was asked to break the fixes.

## How it showed
A cell that had never run left the plant file together with its nodes. Every later search had a note. The fix of bug 209 had caused this.

## Cause
The roster listed it as abandoned whether or not it had run.

## Fix
`qgate init --forget` ends the note, and the note now says so. Nothing else can tell a draft from a cell whose nodes are out of reach.

## Test
`a_cell_that_leaves_with_its_nodes_is_never_taken_for_retired`, in `crates/qgate/tests/node/removed_cells.rs`. The finder's script doesn't take that step, and still fails.

## Cost
One command for such a draft.

## Attempts
At first `init` retired such a cell if nothing showed that it had run, and none of its nodes took connections. A second reader saw that this brought bug 209 back for a cell
whose nodes were merely out of reach, so we undid it. A needless note is better than a missing one.
