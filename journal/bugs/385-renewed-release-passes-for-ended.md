# 385: a release that holds again passes for one that has ended

## Found by
A model that had written none of the product, as it tested the tools for operators.

## How it showed
A released cell was removed and put back, and then lost two disks. Those two nodes served writes, although no cable had been moved back.

## Cause
The release was renewed under its old date, which lay before the end that the removal had noted. Its peers took the third node for one that had missed that end.

## Fix
A renewed release begins at the moment of its renewal.

## Test
The end of `a_release_ends_in_the_chain_while_its_cell_is_removed` in `crates/qgate/tests/node/removed_cells.rs` was seen to fail without the fix.

## Cost
A node that was off while the cell was put back and guarded again now renews the release as a new one, which a recovering peer takes up. `release --undo` ends it.

## Attempts
None failed.
