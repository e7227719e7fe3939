# The feed and searches lost sight of moved and removed cells

## Found by
A model that tested the released program as separate processes, and had written none of it.

## How it showed
After a move the feed read the old nodes' copies for ever, and reported success. It never sent a removed cell's last writes, and a search of the plant skipped that cell.

## Cause
Cells and their nodes came from the plant file alone, and the feed swallowed the lack of a quorum.

## Fix
[The rule for whole answers](../whole-answers.md): cells come from the roster and the feed's state too, and every node is asked if the expected ones show no quorum. A removed cell whose nodes have left gets a note, or one `gap`.

## Test
`a_cell_is_followed_to_nodes_that_this_machine_does_not_expect` and `a_removed_cell_is_still_read_and_is_noted_once_its_nodes_have_left` in `tests/audit/wholeness.rs`.

## Cost
Once a removed cell's nodes have left the plant file, every search of the whole plant has a note, and needs `partial=true` over HTTP.

## Attempts
None.
