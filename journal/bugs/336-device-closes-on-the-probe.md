# 336: a device that closes on the probe was never told to set it

## Found by
A model that had written none of the product, on real processes.

## How it showed
A device had no holding register 0, and hung up on a read of it. Its station only wrote. After one lost answer no write passed, as [designed](../probe-never-lapses.md).
But `status` named `max_connections = 1`, which didn't help, and never `probe`, which did. The device got about 75 connections a second.
Another model found that such a device without ids sent the lead round the nodes for good, which cost the cell's other controllers their writes.

## Cause
The probe left as soon as a connection was made, so a close because of the probe looked like a device that turns connections away.

## Fix
Once every connection has been closed under a probe for a second, the next probe waits until its connection has stayed open for 250 ms. A close before that shows a device that turns connections away.
A close after it is put down to the probe, and `status` names that setting. The controller then counts as in reach, so the lead has no reason to move.
If its replies have ids and no write is in question, as after it has booted, it then gets writes again.

## Test
`a_device_that_closes_on_the_probe_is_told_another_and_is_not_flooded`, in `device-io/tests/line/model/ignored.rs`, fails without the fix and passes with it. So does `such_a_device_gets_writes_after_it_has_booted_if_none_is_in_question`.
The finders' scripts now count 4 connections a second, and no change of leader from 10 s after a restart.

## Cost
A device that has turned connections away for over a second may get its first write up to 250 ms later, if no station polls it.

## Attempts
None failed. We didn't count such a close as an answer, since it needn't come from the task that runs writes. So the writes still wait for a read that the device answers.
A device without ids that is only written to needs that read after a change of leader too, since nothing else shows whose confirmation it sends.
