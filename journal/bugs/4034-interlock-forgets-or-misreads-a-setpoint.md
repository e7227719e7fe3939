# 4034: an interlock forgot a setpoint after a rename, and took a denial or a rejection for success

## Found by
Two models that tested 9187eef8.

## How it showed
A lot started without a setpoint that was dropped right after a rename, or rejected before a new name and port. So it did after one that the rules had denied, that got exception 5 and then 4, or that the device answered with its old value. A new interlock missed a write that was lost before its first download.

## Cause
Marks went by the controller's name, and the chain learnt of a new name only from a write that could run. Any answer but an exception confirmed, and so did exception 5. No denied write counted, and an address without a mark was always in place.

## Fix
- Marks go by the device's address, and the leader notes a name before any record that bears it. A device that is listed twice has the interlocks of both entries.
- Only the answer that Modbus prescribes confirms.
- A denied write counts if its host has a setpoint in place or sends starts, so a stranger still can't hold up a lot.
- A fault between the adding of an interlock and its first start [costs one download](../interlocks-by-proof.md#a-new-interlock).

A setpoint that always gets exception 5, or that the device rounds in its answer, can no longer be in an interlock. A device that is given to another cell still starts there without marks.

## Test
`python3 -m tools.faults 4034`, whose five cases all fail on the program before this fix, and `config/tests/interlocks.rs`.
