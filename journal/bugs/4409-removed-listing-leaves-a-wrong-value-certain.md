# 4409: `state` is certain of a wrong value once a second listing is removed

## Found by
A model that read the fix of 4054, and tried it on real processes.

## How it showed
A plant without revisions listed a device's two ports in two cells, and wrote through both. `state` doubted the value until one listing was removed, and was then certain of the older one.

## Cause
Records from before the first revision take their wiring from today's files, and the other cell's change leaves no record in this chain.

## Fix
It is open, and none has been tried. A layout could cover the ports that other cells list.

## Test
`removed_listing_leaves_a_wrong_value_certain` is expected to fail.
