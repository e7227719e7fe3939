# 1506: a change at a shared floating address closes its other controllers' connections

## Found by
A model that had written none of the product, on the released program.

## How it showed
Adding a gateway's second port closed a station's connection to the first.

## Cause
`CellAddresses::set_cells` renews the whole address for one new port, and the engine knows an address by its first controller.

## Fix
None yet.

## Test
The case `change_at_shared_address_closes_neighbour` is expected to show it.

## Cost
None.

## Attempts
None has been made. The engine would have to serve each port in an epoch of its own.
