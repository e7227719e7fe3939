# 385: a release that holds again passes for one that has ended

## Found by
A model that had written none of the product, as it tested the tools for operators.

## How it showed
A released cell was removed and put back, and then lost two disks. Those two nodes served writes, although no cable had been moved back.

## Cause
The release was renewed under its old date, which lay before the end that the removal had noted. Its peers took the third node for one that had missed that end.

## Fix
Only an operator's end of a release outdates a peer's word. The end that a removal notes does not.

## Test
The end of `a_release_ends_in_the_chain_while_its_cell_is_removed` in `crates/qgate/tests/node/removed_cells.rs` was seen to fail without the fix.

## Cost
None.

## Attempts
The first fix gave the renewed release a new date. A node that had missed both the return and `--undo` then passed a release that nobody had ordered on to each peer that rebooted.
`a_node_that_missed_a_return_and_the_end_of_its_release_passes_no_release_on` was seen to fail with that fix.
