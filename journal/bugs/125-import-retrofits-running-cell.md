# 125: `import --onto --keep-addresses` made retrofits of controllers that the list didn't name

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
One retrofit cell was added to a running plant. Every other controller got its own address as a floating one, and after the reload one of them got no more writes.

## Cause
`float_device_addresses` walked the whole plant.

## Fix
Both options that give out addresses touch only what the list names. A retrofit's controller that is listed with a new address used to keep the old one as its floating address. It now takes the new one with `--keep-addresses`, and otherwise the command asks.

## Test
`a_later_list_changes_nothing_that_it_does_not_name` and `a_retrofit_with_a_new_address_does_not_keep_the_old_one_unasked`, in `crates/formats/config/tests/import.rs`.

## Cost
To give the options' addresses to an existing controller, list it again.

## Attempts
None failed.
