# 388: a device that only takes writes can stay shut for good

## Found by
A model that had written none of the product, on real processes.

## How it showed
Two devices confirmed writes and ignored reads. They worked under 0.3.0 without `answers_reads = false`, and had no write confirmed over 20 s after the upgrade.
One had `match_replies = "order"`. The other had ids, and kept its half of a connection open when the node closed its own. `status` named the setting that cures both.
The first also stays shut after any change of leader.

## Cause
A new leader must know that the device is done with its predecessor's requests, and learns that from an answered read. Without ids, each ignored probe ends the connection, and the next one is probed again.
With ids, the device's close would also do, but the second device never closes. Both causes come from reading the code.

## Fix
None. The changelog's checklist names both kinds of device.

## Test
The case `write_only_device_stays_shut` shows the first kind, and is marked as expected to fail. The second has only the finder's script.

## Cost
None.

## Attempts
None was made. A node can't tell such a device from a stalled one that still holds an old write, so [the probe never lapses](../probe-never-lapses.md).
Giving up on it after some tries would trade this outage for a wrong confirmation or a wrong order.
