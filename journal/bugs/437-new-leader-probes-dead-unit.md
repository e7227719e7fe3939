# 437: a new leader probed only a gateway's dead unit

## Found by
A model that had written none of the product, on real processes.

## How it showed
The leader was killed under a write to a dead unit. For the next 30 s its successor probed only that unit, `status` called the sound gateway hung, and the next write to a live unit was dropped. Release 0.3.0 does the same.

## Cause
The probe went round the units that had been heard or asked for, and tried unit 1 only if there were none.

## Fix
Over Modbus TCP, unit 1 joins that round until some unit has been heard, unless `probe_unit` is set.

**What is open** is a dead unit that is polled without a pause while no other is. The back-off needs another unit's answer, and a write with a short deadline seldom gets its turn to bring one.

## Test
`a_new_leader_that_knows_only_of_a_dead_unit_also_probes_unit_1`, in `device-io/tests/line/model/failover.rs`, fails without the fix and passes with it. The finder's script passes.
`polls_of_a_dead_unit_leave_room_for_writes_though_no_live_one_is_polled` shows what is open, and is marked as expected to fail.

## Cost
A stalled device with another unit id gets every second probe in vain, which can cost one more `timeout_ms` when it wakes.

## Attempts
We didn't back off from a unit for keeping another's write waiting. A stall of the whole gateway does that too, and all its units would then stay shut out after it.
