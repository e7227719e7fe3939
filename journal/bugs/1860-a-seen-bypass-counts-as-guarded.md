# 1860: a spare controller, or joined switches, counted as guarded

## Found by
A model that had written none of the code, on real nodes.

## How it showed
A spare with the mixer's address went into the stations' switch and took 40 writes. A patch cable between the two switches let 45 of 45 writes past the gate. The nodes saw both, and reports said "Guarded throughout".

## Cause
A node noted a bypass only for one of the troubles that it shows its operator. A spare has another hardware address, which gave the trouble of a taken address, and the trouble of joined networks hid all others.

## Fix
The note goes by the evidence itself: a host that is no node answers for the address on the stations' network.

## Test
The cases `spare_controller_passes_for_guarded` and `joined_switches_pass_for_guarded`. Their controls put the spare on the isolated switch, and only one node's second cable on the stations'.

## Cost
A laptop that takes a retrofitted controller's address is a lapse too, and makes that controller's values uncertain until their next writes. The gate can't tell it from a spare, and the note names both.

## Attempts
I first meant to count every report of joined networks. One node's misplugged cable gives that too, and bypasses nothing.
