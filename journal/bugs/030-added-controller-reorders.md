# 30: a reload that adds a controller reorders writes

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A second entry for one gateway, on a lower port, let a new write pass the first entry's recipe. So did a controller that
a new leader learnt of only after its election.

## Cause
A slot followed a string that gave the bare address to the entry with the lowest port, so the newcomer took the other's
queue. And inherited writes were put only on the slots that existed at the election.

## Fix
A slot follows its address, and among one address's entries its name or port. A leader looks at its inherited writes
again whenever a slot is new or has a new address.

## Test
In `crates/qgate/tests/node/reloads.rs`: `an_entry_keeps_its_queue_and_stations_when_its_device_gains_or_loses_another`
and `a_controller_that_the_successor_learns_of_later_is_held`.

## Cost
If the lead moves while the nodes' files differ in a cell's controllers, an open write holds all of them.

## Attempts
Copying the other slots' holds to the new one would miss those that a handshake had ended, which proves nothing about
another device. Giving every entry its port for good would have changed all source ports and stored exemptions.
