# 1506: a change at a shared floating address closes its other controllers' connections

## Found by
A model that had written none of the product, on the released program.

## How it showed
Adding a gateway's second port closed a station's connection to the first.

## Cause
`CellAddresses::set_cells` renews the whole address for one new port, and the engine knows an address by its first controller.

## Fix
The node renews only the controller whose port is new. The engine keeps an address while any of its controllers stays, and remembers for each which epoch its port was told. A holder that gets the change after its peers gives the address up only if they have dropped all its controllers.

## Test
The cases `change_at_shared_address_closes_neighbour`, `removal_at_shared_address_closes_neighbour` and `late_holder_closes_shared_neighbour`. Each showed its fault before the fix.

## Cost
None.

## Attempts
The first guess was that each port needs an epoch of its own. It needs only its own memory of the one epoch. Another wrong guess was that swapping two names left both ports shut. The old program served both.

A model that tried the fix showed that a holder which gets the removal 30 ms after its peers still gave the address up, since they had outvoted its first controller. The first fix had missed that one more place knew an address by its first controller.

`late_holder_closes_shared_neighbour` then failed once in a full run, and in 14 of 24 runs side by side. A late holder can get a revision's rules from its peers a moment before it runs them, and in that moment it shunned the address because of the removed controller. It now shuns an address only if the revision also adds or changes a controller, since the peers otherwise have nothing more to serve. Such a revision can still close a neighbour's connection at a late holder.
The first guesses were a reload that blocks the event loop, and a handover for want of the revision. A trace of system calls ruled out the first, and by adding a second's wait it also hid the fault.
