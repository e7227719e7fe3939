# 334: `--register` missed a read by function 23

## Found by
A model that had written none of the product, on real nodes.

## How it showed
A register in `logged_reads` was cleared by the read half of function 23. `qgate log --register` for it showed nothing and gave no note, though it shows the same read by function 3.

## Cause
The filter compared only the written addresses. The fix of bug 325 had mended the same mistake in the old values, and missed the filter.

## Fix
The filter also takes the read addresses. `--changes` doesn't hide such a line, and the table names the read.

## Test
`a_search_by_register_finds_what_function_23_read` in `tests/audit/changes.rs`, which fails without the fix.

## Cost
A search for a register that a station scans with function 23 lists each scan.

## Attempts
With the filter alone, `--changes` still dropped the line: it writes none of the addresses asked about, so it passed for a repeat.
