# 1367: a write under another unit id or name was hidden

## Found by
A model that had written none of the code, on real nodes of 0.5.0.

## How it showed
A plain device got 100, 200 and 100 under ids 1, 2 and 1. Both values were certain, and `--changes` hid the last write. A search by tag left out unit 255 with no note, and a logged read through a second name left its value certain.

## Cause
Only ids 0 and 255 counted as aliases, and searches knew nothing of second names.

## Fix
`Wiring` says which ids and names may be one device, for all readers. All may, unless the controller has `gateway = true` or speaks `rtu-over-tcp`. The ledger keeps its last logged reads. A search marks the writes of a device whose revision gave it another second name than today's file does.

## Test
`all_unit_ids_and_names_are_one_device_unless_it_is_a_gateway`, which fails on 0.5.0, and the test after it on past revisions.

## Cost
A gateway that isn't declared has many uncertain values, and `/api/log?unit=` needs `partial=true` there.

## Attempts that failed
At first the setting came from each record's revision. A second model showed that this left a gateway's whole past uncertain for good.

## Two ports, and two cells
Ports 5020 and 5021 of a host may be one controller, or two drives behind a router. A write of 5 to the first and of 9 to the second is confirmed alike in both, and leaves 9 in one and 5 in the other.
A first attempt took all the ports of a host for one device, and was undone: of four drives behind one router, each given its own setpoint 25 times, no value was certain. It is back, because doubt is the only answer that is true in both plants. `gateway = true` declares them separate, also for their past, and so does [`separate_device = true`](2540-gateway-stood-for-separate-ports.md).
That made `--changes` on a folder, without `--plant`, show no old value of any such controller, since it knew no twins and the revisions did. It now takes them from the newest revision.

`init` and `apply` refuse one address in two cells. In a plant that has it already, each value of that device is `other_cell` until it is written after that has ended, and a report can't be shown to be guarded.
My first version still hid the first repeat after that revision, since its old value came from the shared time. `a_device_that_another_cell_lists_has_no_certain_value` found it.

## What is an assumption
Two addresses are two network cards of one device, or they are two devices. Both confirm each write alike. `a_device_that_is_listed_under_two_network_cards_is_one_device` is expected to fail.
