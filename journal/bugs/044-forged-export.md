# An export that was forged with no key verified

## Found by
A model that tested the released program as separate processes, and had written none of it.

## How it showed
A write was appended to an export, with two heads of a node that doesn't exist. `verify` and `export --check` passed, and `log` showed the write. `tools/verify.py` passed variants.

## Cause
The reader took the length to show from all listed heads, unchecked. The verifier dropped the heads that it didn't know, and allowed any unsigned tail because that was never meant to be shown.

## Fix
`Export::is_signed_by` is the one test for both: exactly two heads, of two nodes of the cell with different keys, each signed and each on its record. `log` shows nothing of an export that fails it. `tools/verify.py` has the same rule.

## Test
`added_heads_do_not_make_an_invented_write_signed` and `python_rejects_added_heads` in `tests/audit/forgeries.rs`.

## Cost
`log` refuses a damaged export as a whole, where it used to show the records before the damage.

## Attempts
Cutting at the length that the file's own keys prove is not enough: a forger adds keys of his own, and the plant's keys then prove a shorter length than `log` shows.
