# 326: A search read an abandoned chain, and only said that records might be missing

## Found by
A model that had written none of the product gave the lead. A second model confirmed it with the test below.

## How it showed
An old disk had come back with a chain that its cell had abandoned, and its node had halted. The other two were down. A search showed that chain, with the note that there was no quorum.

## Cause
Without a quorum, nothing tests which chain a copy has. The note spoke only of missing records, and the halt was used only to rank the nodes.

## Fix
If any of a cell's nodes has halted and there is no quorum, the note says that the records may be of an abandoned chain. Like the note that it replaces, it fails an answer over HTTP and a round of the feed.

## Test
`a_chain_that_may_be_abandoned_is_read_with_a_note_that_says_so` in `tests/audit/abandoned.rs`, which fails without the fix.

## Cost
None.

## Attempts
Never reading a halted node was weighed first. But the node that halts need not be the one with the abandoned chain, so the doubt belongs to the cell.
