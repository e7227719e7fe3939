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
One device under two addresses, or in two cells, counts as two. That needs a new setting, and I made no attempt at it. `a_device_that_is_listed_under_two_addresses_is_one_device` is expected to fail.
