# 335: `--changes` hid repeated toggles of a coil

## Found by
A model that had written none of the product, on real nodes.

## How it showed
Four commands with function 5 and the value 0x5500 toggled a relay four times. `--changes` showed one.

## Cause
A vendor's own value was taken for what the coil then holds. The value 1 even passed for a repeat of 0xFF00.

## Fix
`Write::left_at` says what a write leaves, and says nothing for a value that the specification doesn't define. Searches, exports and the feed all ask it.

## Test
`a_vendor_s_own_value_leaves_a_coil_unknown` in `tests/audit/changes.rs`, which fails without the fix.

## Cost
Every such command is shown, also to a device that takes 1 for on.

## Attempts
None failed.
