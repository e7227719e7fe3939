# 169: an address that two cells list can't be taken out of one

## Found by
A model that was asked to break the first fixes.

## How it showed
`init` refused the edit, and said to reload the nodes with that very file first. `bundle` and the check before a reload failed too.

## Cause
`init` took any device that a running cell would lose, and that the file gave to another, for one that was changing cells.

## Fix
It refuses only if some cell would get a device that no running node shows it to have already.

## Test
`an_address_that_two_cells_list_can_be_taken_out_of_one`, in the node tests.

## Cost
One node of the cell that keeps the device must answer during `init`.

## Attempts
None failed.
