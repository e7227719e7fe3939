# 1344: rows above the header lose their limits, and a second listing escapes them

## Found by
A model that had written none of the product, on the released program.

## How it showed
A list with commas was appended to one with semicolons, or a sheet was sorted with its header. `apply` succeeded, and 999.9 passed a `Max` of 220. The same value passed through a second name of the device.

## Cause
The reader took the first header under the first delimiter that gave one, and dropped all that lay above. Limits went by a controller's name.

## Fix
A line above the header that fills the required columns is refused. So is a header with other titles, or a row with another delimiter, wherever it stands. Other lines above the header are listed as skipped. `import` reads its two sheets with the same check.
Two listings of one address on shared nodes must have the same limits and `logged_reads`.

## Test
`no_row_is_lost_to_sorting_or_joining`, and the case `second_listing_escapes_limits`.

## Cost
A revision of 0.5.0 with such a list runs as it did, until `init` or `apply` has had it mended. A device's second port can't be told from another device behind a gateway, and isn't checked.

## Attempts
While looking for the same mistake, we found that a second header with other titles was skipped as a row, so that its `Max` was read as a `Scale`. [The design](../files-that-guard.md) has the options.

A second model found that the checks of `station_ca` blocked an upgraded plant. A stored list of a retired root could neither stay, since nothing verifies it, nor go, since nothing tells it from an issuing authority's.
Such a list may now stay if a revision in the key folder has all its entries. It revokes by its issuer's name, as in 0.5.0, and may go once none of the authorities beside it is left. `a_stored_list_of_a_retired_authority_blocks_no_change` covers that.

A list of tags was then written in 69 ways, as spreadsheets and people save one, and a `station_ca` in 11. No limit and no revocation was lost in silence. A scale of `n/a` counts as none, as an empty one does. A `station_ca` whose lines end in a bare carriage return is refused.
