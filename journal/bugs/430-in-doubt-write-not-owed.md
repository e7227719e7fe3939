# 430: the resend of a write that a cut leader left in doubt runs again

## Found by
A model that had written none of the product, on real nodes.

## How it showed
The leader's cable to the controllers was cut for 4 s, after the device had a write and before it had acknowledged that. The lead moved, and the station's resend ran again, in 3 of 3 tries.

## Cause
A leader's reply for a write in doubt names no record. The station's node took that for index 0, and so listed nothing as owed.

## Fix
The index is optional, and the node falls back on the commit that it has seen itself.

## Test
The simulator's `resend_is_not_run_after_a_leader_that_lost_its_controller_left_the_write_in_doubt` fails without the fix and passes with it. So does the finder's script.

## Cost
Such a resend gets silence even if the original was lost, as the manual always said.

## Attempts
The first one worked.
