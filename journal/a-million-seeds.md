# What the seeds that fail have in common

## Problem
The simulator's checkers became strict in this round, and about one seed in 40,000 has failed since. Most had been sorted by their message, and not traced. One such guess hid [a real bug](bugs/1900-a-clock-step-frees-a-resend.md).

## Commit 1d70ba0d
A model ran 603,000 fresh seeds from 20000000 and 20100000: 120,000 of each kind with faults, and 3,000 with `--healthy`. Of those, 21 failed. It read the traces of the following.

| seeds | cause |
| --- | --- |
| `--repeats 20004300`, `--no-ids 20018478` | A wall clock dated a write in doubt. That was bug 1900. |
| `--healthy 20001862` | The lead moved for load after 3 s, and a write was dropped as `held` (bug 1392). |
| `--scans 12000116` of an earlier run, `--lossy 20159240`, `--repeats 20179163` | A node was paused for about 280 ms after its send, and the answer left 310 to 325 ms after the request. It still earned a receipt (bug 1312). In the first, the node dated the answer by the start of a turn that took 26 ms. The other two were only matched to that. |
| 20129789, `--no-ids 20009292` | A station gave up a poll, used its id again and took the first answer (bug 1313). |
| `--repeats 20015775` | A station that goes by order took the answer of an equal, later poll of its pipeline. The values were true and newer, and the connection then closed. |
| `--repeats 20102574` | A station that goes by order sent on a timer, and took one write's confirmation for another's. Its retry then ran a `run_once` command twice (bug 1313). |
| `--lossy 20168235` | A loss kept a connection's first requests for 600 ms. A retry on a new connection got exception 10, and the first try then ran (bug 1306). |
| 20143033, `--repeats 20158661` | A write that a fault had kept until its station had given up was dropped as `duplicate`. It could not have run anyway, so only the reason is in question. |
| `--scans 20182174` | A handover overstated a wait by 3.6 ms (bug 1372). |

These were not traced:

| seeds | message |
| --- | --- |
| `--healthy 20002158` and 20002355 | A write was dropped as `held`, as in bug 1392. |
| `--lossy 20122378`, `--no-ids 20121233` and 20160447 | A logged wait was 2 to 4 ms too long, as in bug 1372. |
| `--lossy 20183331`, `--repeats 20148672` | A write was held back without need, amid many faults. |
| `--lossy 20135514` | An engine held 3.8 MB at rest with 2,649 writes in doubt, where 3.5 MB is allowed. |

## The last code of 0.6.0
20,000 fresh seeds each of the plain kind, `--lossy`, `--no-ids` and `--repeats` ran from 30000000. Five failed, and none is traced.

| seeds | message |
| --- | --- |
| `--repeats 30000795` | A station took exception 10, and a try of that command ran, as in bug 1306. |
| `--repeats 30004014` | A receipt was unearned, as in bug 1312. |
| 30019629, also with `--no-ids` | A write was held back without need. |
| `--no-ids 30002861` | A logged wait was 3.6 ms too long, as in bug 1372. |

The last fix of bug 1511 also makes `--repeats 2383` and `--lossy` 1938, 2680 and 9128 fail, which passed before. Each holds a write back although the equal one before it has its receipt. The likely cause is that a new leader dates inherited records by when it read them. The checker was left strict.
