# 437: a new leader probed only a gateway's dead unit

## Found by
A model that had written none of the product, on real processes.

## How it showed
The leader was killed under a write to a dead unit. For the next 30 s its successor probed only that unit, `status` called the sound gateway hung, and the next write to a live unit was dropped. Release 0.3.0 does the same.

Most writes to live units are also dropped while a dead unit is polled without a pause and no other is.

## Cause
The probe goes round the units that have been heard or asked for, and tries unit 1 only if there are none.
The back-off needs another unit's answer, and a write with a short deadline seldom gets its turn to bring one.

## Fix
When a write has expired behind another unit's failed poll, its own unit gets a probe, whose answer lets the back-off begin. Without ids, that goes only to the unit that last answered one.

The first part is open. Setting `probe_unit` to a live unit avoids it.

## Test
`polls_of_a_dead_unit_leave_room_for_writes_though_no_live_one_is_polled`, in `device-io/tests/line/model/failover.rs`, fails without the fix and passes with it. `a_new_leader_that_knows_only_of_a_dead_unit_finds_a_live_one` is marked as expected to fail.

## Cost
One read for each such failure.

## Attempts
We let unit 1 join the round until some unit had been heard, and the finder's script passed. Another model then showed a gateway with two ports, on which unit 1's answers let a newer write pass one that lay stalled for unit 5.
We undid it, as the worse fault. `a_unit_that_nobody_uses_is_not_asked_to_vouch_for_a_stalled_one` fails with that attempt and passes without it.

We didn't back off from a unit for keeping another's write waiting. A stall of the whole gateway does that too, and all its units would then stay shut out after it.
