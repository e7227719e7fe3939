# 1281: a stalled disk fails the tests of a rolling restart

## Found by
Two whole runs of the tests, in which both of `tests/field/handover.rs` failed together. A model traced the second.

## How it showed
Each test lost one write of its station with a fixed id, dropped as `late`. The two were dated 3 ms apart, and both stopping nodes ended 560 ms later, 5 ms apart.

## Cause
We take it that the machine's one disk stalled, under all three nodes at once. A real-time loop that took the disk's interrupt core for 600 ms in every 1.8 s gave the same drop.

| trial | tests that failed |
| --- | --- |
| 48 busy loops on 32 cores, with both builds | 0 of 116 |
| The stalled core, on f2ee8083 | 8 of 8 |
| The same on 3b59c1ec, with the flush thread free to move to that core, or not | 16 of 16 |
| The same, with the folders in memory | 0 of 32 |

We first blamed the flush thread's move to that core, and then the new rules for a stop. The older build, which has neither, cleared both.

## Fix
The rigs that test a network keep their folders in memory. Their loads and checks are unchanged, but they no longer meet a real disk's flush times.

We didn't trace why the write was dropped after less than its deadline of 1 s, and no test shows that now.
