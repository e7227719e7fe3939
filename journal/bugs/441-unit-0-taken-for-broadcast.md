# 441: every write to unit 0 is taken for a broadcast, so its retry runs again

## Found by
A model that had written none of the product, on real nodes.

## How it showed
`mbpoll -a 0` wrote through a follower, and the leader was paused or unplugged under the write. The retry ran again in 18 of 18 tries. With unit 1 it was dropped as `duplicate`.

## Cause
The fix of bug 314 spares a broadcast's repeats, since it never gets an answer. It went by the unit id alone, though 0 is an ordinary id on Modbus TCP.

## Fix
A write is a broadcast only if its controller has `broadcast_unit_0`.

## Test
The simulator's `write_to_unit_0_is_no_broadcast_unless_the_plant_file_says_so` fails without the fix and passes with it. So does the finder's script.

## Cost
None.

## Attempts
The first one worked.
