# 388: a device that only takes writes can stay shut for good

## Found by
A model that had written none of the product, on real processes.

## How it showed
Two devices confirmed writes and ignored reads. They worked under 0.3.0 without `answers_reads = false`, and had no write confirmed over 20 s after the upgrade.
One had `match_replies = "order"`. The other had ids, and kept its half of a connection open when the node closed its own. `status` named the setting that cures both.
The first also stays shut after any change of leader.

## Cause
A new leader must know that the device is done with its predecessor's requests, and learns that from an answered read. Without ids, it withholds the confirmation of its first write, which may be its predecessor's.
That write then counts as unanswered, and only a read ends the hold after such a write.
With ids, the device's close would also do after the upgrade, but the second device never closes. That cause comes from reading the code.

## Fix
A new leader is told to drain the device if the chain has an unanswered write. If it wasn't, its predecessors can be owed only reads, and a write's exact confirmation is that write's own. The line goes by this until some probe has been answered.

**Still open:** such a device stays shut once a write has gone unanswered, and after an upgrade from 0.3.0. By RTU, or with `max_connections` under 3, every new leader wants a read first, so it stays shut then too. `status` names the setting that cures it.

## Test
The case `write_only_device_stays_shut` and `a_device_that_ignores_every_read_is_served_after_a_takeover` fail without the fix, and pass. `so_it_is_after_a_lost_answer` is expected to fail.

## Cost
None.

## Attempts
A node can't tell such a device from a stalled one that still holds an old write, so [the probe never lapses](../probe-never-lapses.md).
Giving up on it after some tries would trade this outage for a wrong confirmation or a wrong order.

We tried letting a close stand for the read after a write whose confirmation was withheld. The case then got its write within 12 s, but both devices of the finder's script were still shut when it counted them.
We didn't keep it. If that confirmation was the predecessor's, the write may still lie unread, and a stack that closes by itself would let a newer write pass it. That is an argument, and we didn't stage it.
