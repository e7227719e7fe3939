# 447: during the upgrade, the feed reported a gap for each removed cell

## Found by
A model that tested the tools for operators, on real nodes.

## How it showed
A feed of 0.4.0 read nodes of 0.3.0, and said that they lacked a removed cell's records, which they had. A search of the whole plant left that cell out, with no note.

## Cause
Older nodes don't list their removed cells, and the reader took that for empty disks.

## Fix
Such a node's list no longer shows that it lacks a cell, so the reader searches its disk, and notes that no quorum could confirm the answer. A feed waits, and sends no gap.

## Test
`a_removed_cell_is_still_read_and_is_noted_once_its_nodes_have_left` in `crates/qgate/tests/audit/wholeness.rs` now has such nodes, and was seen to fail without the fix. The finder's script passes.

## Cost
Until a removed cell's nodes are upgraded, the feed and the witness report no success, and name that cell. If it never ran, a search of the whole plant exits with 2, until `qgate init --forget` is run. `a_removed_cell_that_never_ran_fails_no_search_on_nodes_of_an_earlier_release` shows that, and is expected to fail. We kept the fix, since a search that silently leaves out a cell is worse.

## Attempts
The first fix covered only cells that the roster knows to have run, and a roster of 0.3.0 knows of none.
The second gave no note at all. Another model showed that it passed off the short copy of a node that had been down as whole. The test was seen to fail with that fix too, and that model's script now passes.
That model also showed that the witness no longer raised its alarm when all three such nodes had lost the cell. `a_witness_sees_that_nodes_of_an_earlier_release_have_lost_a_removed_cell` was seen to fail before that was mended.
With that alarm, a false one came back. A witness whose roster is from before a move takes the former nodes' copies of a removed cell for all that is left. `a_witness_with_an_old_roster_raises_no_alarm_for_a_removed_cell_on_older_nodes` shows it, and is expected to fail.

## How it ended
The commands no longer serve running nodes of 0.3.0 or earlier. The code for those nodes and the tests of it were deleted. Their stored data still opens.
