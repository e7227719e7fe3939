# 447: during the upgrade, the feed reported a gap for each removed cell

## Found by
A model that tested the tools for operators, on real nodes.

## How it showed
A feed of 0.4.0 read nodes of 0.3.0, and said that they lacked a removed cell's records, which they had. A search of the whole plant left that cell out, with no note.

## Cause
Older nodes don't list their removed cells, and the reader took that for empty disks.

## Fix
Such a node's list no longer shows that it lacks a cell, so the reader searches its disk.

## Test
`a_removed_cell_is_still_read_and_is_noted_once_its_nodes_have_left` in `crates/qgate/tests/audit/wholeness.rs` now has such nodes, and was seen to fail without the fix. The finder's script passes.

## Cost
Until its nodes are upgraded, a removed cell that never ran makes a search of the whole plant and `feed --once` exit with 2, and name that cell.

## Attempts
The first fix covered only cells that the roster knows to have run, and a roster of 0.3.0 knows of none.
