# 436: `--changes` leaves out a read by function 23 whose write repeats

## Found by
A model that had written none of the product, on real processes.

## How it showed
A station wrote the same request code three times by function 23, and each time read a register that clears on reading. `log --changes` and `feed --changes` gave one line. The same reads by function 3 gave three.
In a search by that register, the console's row also shows only what was written. The command's table names the read.

## Cause
A line is a repeat if the addresses that it writes keep their values. Its read counts only in a search by an address that it reads.

## Fix
`--changes` shows every command of function 23, unless the search is for addresses that it only writes. The table and the console name its read.

## Test
`a_read_by_function_23_is_among_the_changes_though_its_write_repeats` failed before the fix.

## Cost
`feed --changes` passes on each cycle of a station that exchanges its data by function 23.

## Attempts
The chain doesn't say whether such a read lay in `logged_reads`, since function 23 is logged wherever it reads. Showing every one would send a SIEM each cycle of a station that exchanges its data that way, which is what `--changes` is there to prevent.
Today's plant file can't speak for older records. We first waited for a new flag in the record. That would leave older records hidden, and a line too many misleads nobody.
