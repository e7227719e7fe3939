# 83: a reload cuts an unchanged controller's writes, or breaks a later handover

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
- Adding or removing a controller reset the connections to the cell's others, under their writes.
- After an edit of a floating address was tried on its holder and taken back, a planned stop reset all idle connections.
- Removing one of two entries for a gateway closed the other's station connections.

## Cause
- A speaker gave up its holding whenever anything about its site changed, the list of neighbours included.
- A node answered only a peer's first word about an address, so one that had forgotten the answer never got it again.
- The survivor inherited the bare address as its identity, and with it the removed entry's slot.

## Fix
- A holding ends only if the interface changes. New neighbours get an introduction.
- A candidacy says whether its sender lacks the receiver's, and that is always answered.
- Among one address's entries, a slot follows its name or port.

## Test
`a_holder_keeps_its_address_when_its_controllers_change` in the address crate, and
`an_edit_that_is_taken_back_on_the_holder_leaves_it_able_to_hand_over` in `crates/qgate/tests/field/routes.rs`.
The entries have `an_entry_keeps_its_queue_and_stations_when_its_device_gains_or_loses_another`, in `crates/qgate/tests/node/reloads.rs`.

## Cost
One byte in a rare message, as part of protocol 4.

## Attempts
None failed.
