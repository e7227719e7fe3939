# 3372: a short stall fails the case of bug 81

## Found by
A model that repeated `slow_disks_lose_polls` on a very busy machine, before the release.

## How it showed
It failed 3 of 20 runs, each time by one poll that no stall excused. The program from before the fix of [bug 3280](3280-a-write-waits-for-a-poll-that-waits-for-a-packet.md) failed 3 of 10.

## Cause
Where we measured it, the lost poll lay in a stall of 13 to 20 ms, and the case excuses only longer ones. We infer that a slow commit had used up the rest of its 27 ms.

## Fix
The case takes priority, like others in which milliseconds decide. Its limits are unchanged.

## Test
On the same busy machine, 20 runs then lost none of their 10,000 polls.
