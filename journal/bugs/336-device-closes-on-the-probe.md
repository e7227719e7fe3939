# 336: a device that closes on the probe was never told to set it

## Found by
A model that had written none of the product, on real processes.

## How it showed
A device had no holding register 0, and hung up on a read of it. Its station only wrote. After one lost answer no write passed, as [designed](../probe-never-lapses.md).
But `status` named `max_connections = 1`, which didn't help, and never `probe`, which did. The device got about 75 connections a second.

## Cause
The probe left as soon as a connection was made, so a close because of the probe looked like a device that turns connections away.

## Fix
Once every connection has been closed under a probe for a second, the next probe waits until its connection has stayed open for 250 ms. A close before that shows a device that turns connections away.
A close after it is put down to the probe, and `status` names that setting. The controller then counts as in reach, so the lead has no reason to move.

## Test
`a_device_that_closes_on_the_probe_is_told_another_and_is_not_flooded`, in `device-io/tests/line/model/ignored.rs`, fails without the fix and passes with it. The finder's script now counts 4 connections a second.

## Cost
A device that has turned connections away for over a second may get its first write up to 250 ms later, if no station polls it.

## Attempts
None failed. We didn't count such a close as an answer, since it needn't come from the task that runs writes. So the writes still wait for a read that the device answers.
