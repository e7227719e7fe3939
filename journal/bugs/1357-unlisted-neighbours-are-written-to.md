# 1357: a controller writes to neighbours that its `may_reach` doesn't list

## Found by
A model that had written none of the product, on the released program.

## How it showed
Once any controller had a neighbour, every controller that could get a packet to a node wrote to every gate. A removed neighbour stayed in reach too, which is the first part of bug 1348.

## Cause
The routing rule named only an interface and a port, and stayed while any gate had that port. Only ARP kept the others out.

## Fix
Each path in `may_reach` has a rule with its sender and its target, which goes with the entry.

## Test
In the case `unlisted_neighbour_is_written_to`, both writes arrived before, and neither does now.

## Cost
One routing rule for each pair of neighbours and port.

## Attempts
The case's first control failed, since its switch didn't isolate the controllers' ports.
Having the gate deny such a sender was weighed. It would also deny a controller whose cable hasn't been moved yet.

Another model found that the wide rule stays if 0.5.0 was killed, and not stopped, before the upgrade. The changelog says to reboot such a machine.
