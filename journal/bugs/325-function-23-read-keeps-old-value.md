# 325: `--changes` trusted a value that function 23 had read

## Found by
A model that had written none of the product gave the lead. A second model confirmed it with the test below.

## How it showed
A station wrote 100, read that register with function 23, and wrote 100 again. If reading clears the register, the last write changes it, and `--changes` hid it.

## Cause
A logged read of function 1 to 4 made its addresses unknown. For function 23, only the written addresses counted.

## Fix
What function 23 reads is unknown afterwards, in searches, exports and the feed.

## Test
`what_function_23_reads_has_no_certain_value` in `tests/audit/changes.rs`, which fails without the fix.

## Cost
A station that reads its own write back with function 23 has every repeat shown. One that reads other registers loses nothing.

## Attempts
A flag in the record could say whether the read touched `logged_reads`, and spare that cost. Older records would lack it, so the safe rule was needed anyway.
