# 440: one damaged older part of an archive made `verify` give up on all cells

## Found by
A model that tested the tools for operators, on real nodes.

## How it showed
An older `.part` was cut short. `qgate verify` exited with 2, named neither the cell nor the place, and judged no other copy.

## Cause
Reading a segment's heads reads all of its parts. Damage that was found there counted as a failure of the check.

## Fix
It is now a finding of that copy, and every other command that reads heads names the cell and the place.

## Test
`a_quiet_cell_is_archived_as_it_grows` in `crates/qgate/tests/audit/archive.rs` now cuts such a part, and was seen to fail without the fix. The finder's script passes.

## Cost
None.

## Attempts
None failed.
