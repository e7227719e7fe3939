# 143: a name with two records sticks to the dead one

## Found by
A model that was asked to break the first fixes of addresses and names, and had written none of them.

## How it showed
A controller's name listed its new address first, and still had the old one. The gate kept dialling the old one. Commit
49e09ef followed.

## Cause
The fix of bug 103 kept an address for as long as the name had it, so that a rotating list would not move a controller.

## Fix
An address is kept only while no connection to it has failed.

## Test
`an_address_that_has_failed_gives_way_to_the_first_of_the_list`, in the crate `names`.

## Cost
None.

## Attempts
None failed.
