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

## What remains
One device under two addresses, or in two cells, counts as two. `a_device_that_is_listed_under_two_addresses_is_one_device` and the case `device_in_two_cells_counts_as_two` are expected to fail.

Two plants look the same to the gate. In one, ports 5020 and 5021 of a host are one controller. In the other, they are two drives behind a router that forwards ports. A write of 5 to the first and of 9 to the second is confirmed alike in both, and leaves 9 in one and 5 in the other.

I tried taking all the ports of a host for one device, unless it is a gateway. The expected failure passed. But with four drives behind one router, each given its own setpoint 25 times, no value of the four was certain, and `--changes` listed all 100 writes instead of 4. That is a plain history, so I took the rule out. It also did nothing for a device with two network cards, or in two cells. Only the plant file could say which is meant.
For two cells with one address the file does say it, but a reader would need the other cell's chain, which may be in another hall. I didn't try that.
