# Other nodes could sign a cell's export, and its name could hide the keys

## Found by
A model that tested the released program as separate processes, and had written none of it.

## How it showed
Two nodes that never held `bakery` signed an export of `Bakery`, which verified and which `log --cell bakery` showed. A name with terminal escapes replaced the keys that `export --check` had listed.

## Cause
Signers were looked up by the exact name, and any node may sign for an unknown cell, while `log` ignores case. The name was never checked, and was printed as it came.

## Fix
Signers are looked up in any case, and an export's cell must have a valid name. Verdicts escape names, and say so when the roster lacks the cell. `log --plant` holds an export against the plant's keys.

## Test
`only_a_cells_own_nodes_sign_for_it_in_any_spelling`, `a_name_in_an_export_cannot_write_on_the_terminal` and `python_takes_no_stranger_and_no_odd_name` in `tests/audit/forgeries.rs`.

## Cost
None.

## Attempts
Refusing every cell that the roster lacks would fail sound exports of cells that were removed before there was a roster.
