# 171: An upgraded plant has bug 15 until init runs

## Found by
A model that had written none of the product, as it tried the fixes for operators. The cause is its reading of the code,
and no second reader has checked it.

## How it showed
Bug 15 came back in a plant that was upgraded from 0.3.0.

## Cause
The roster of 0.3.0 does not say which cells have run, and a cell passed for new unless the roster said so.

## Fix
The roster now lists the cells that are new, and one of 0.3.0 lists none. An upgraded node also [marks](../births.md) each
cell of which it has records.

## Test
`a_roster_of_an_older_release_is_no_evidence_that_a_cell_is_new`, in `crates/qgate/tests/node/births.rs`. It was seen to fail
without the fix, and to pass with it.

## Cost
A cell that was planned under 0.3.0 and never started needs `qgate init --forget CELL` once.

## Attempts
An upgrade step that ran `init` was the first answer. It protected only those who took it.
