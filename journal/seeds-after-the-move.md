# The seeds after the request path was rebuilt

A model that had written none of the new code ran 83,000 fresh seeds on commit ec8888c8, and read the trace of each failure but those of `Progress`. None panicked, and 19 failed a checker.
None shows a broken promise, but several show a checker that is stricter than the manual. No checker was changed, so these cases will come up again under other numbers.

"Before" is commit 46f5a9ce. A seed runs differently on each commit, so only rates can be compared. A run reports only its first failure, so the later checkers didn't judge these 19.

## Counts

The seeds lie between 910000000 and 910053999.

| mode | seeds | writes forwarded | failed | failed before |
| --- | --- | --- | --- | --- |
| default | 35,000 | 2,508,184 | 3 | 1 of 5,000 |
| `--repeats` | 10,000 | 604,302 | 2 | 0 of 5,000 |
| `--lossy` | 10,000 | 481,916 | 2 | 0 of 5,000 |
| `--no-ids` | 10,000 | 424,660 | 1 | 1 of 5,000 |
| `--scans` | 9,000 | 613,752 | 0 | 0 of 5,000 |
| `--fuzz` | 3,000 | 120,875 | 0 | not run |
| `--mixed` | 3,000 | 203,643 | 1 | no such mode |
| `--slow` | 3,000 | 32,355 | 10 | 10 of 3,000 |

## The fresh failures

These verdicts come from reading the trace and the code. None was scripted.

| seed | checker | what happened | what is wrong |
| --- | --- | --- | --- |
| `--no-ids` 910032102 | `TrueConfirmations` | A station whose ids come round after four gave up a write, and sent a new command with the same id and bytes. A cut between the nodes had held up the first one's answer, which left 1 ms later. The station took it for the second, which was logged as `duplicate`. | The checker. A retry of the first write sends the same frames, and [the tries of a request get one reply](../docs/internals/repeats.md#the-tries-of-a-request-get-one-reply). The promises didn't list this cost of the rule, and now do. |
| `--repeats` 910048108 | `TrueConfirmations` | A station that goes by order sent an equal poll under the same id, 241 ms after one that was still open. It got the second one's answer for the first, and then a close. | The checker. That too looks just like a retry, and the answer was a true and newer read of the same registers. |
| 910049662 | `OnlyRepeatsHeldBack` | A write was handed over with its connection, and dropped as `duplicate` after an equal one's drop. Its connection had opened 5 ms after that one's deadline. The command ran by another try. | **Not settled.** The drop is safe. A handover dates things early, which the checker doesn't allow for here, but the new index of repeats may also be the cause. |
| `--lossy` 910000149, 910001616 | `FlushedFirst` | A node probed a device without ids by function 2. | The checker takes only functions 3 and 4 for reads. Since 8995112d a probe may use any of the four tables. The manual spoke of one other table, and is corrected. |
| `--repeats` 910003717, `--mixed` 910001615 | `TrueOutcomes` | A write was handed over just after a pause or a stalled cable. Its logged wait is 9 or 7 ms too long. | The checker. A time that goes to another node is dated as early as it can have been. `error_of_wait` allows for a fault on the way to the leader, but not for one on the way to the node that adopts a connection. |
| 910026555, 910053814 | `RightReplies` | A poll got no answer, after its station had closed or reset the connection. | The checker excuses that only in a fault. |
| `--slow` 910000715 | `RightReplies` | The seventh poll of a pipeline timed out at a device that ran a request every 75 ms throughout. | Probably the checker, which counts the requests that arrived meanwhile and not those that ran. The same seed failed before. |
| `--slow` 910002203 | `StaysInService` | A write was dropped as `held`, behind one that a slow device had yet to acknowledge. The device was busy until after its deadline. | The reason is misleading, and the write was lost anyway. The same seed failed before. |
| Eight `--slow` seeds | `Progress` | Writes were served again after 2.6 to 3.3 s, and not within 2.5 s. | Not traced. Five of the same 3,000 seeds failed so before. |

## Failures of earlier commits

| seed and commit | checker | what happened | what is wrong |
| --- | --- | --- | --- |
| `--no-ids` 1067 at 055b8adb | `OneChain` | Two wiped machines were replaced, and ran on with the first roster. The third was then wiped too, and for 15 ms it took them for its peers. They began a second chain, in which no write ran. | The model went beyond the assumptions. This is bug 1330, which has an expected failure. Real nodes also need [an administrator's consent](../docs/internals/storage.md#when-a-cell-begins-its-chain). |
| `--scans` 509777 on the trial of the new index, `--lossy` 827 at 055b8adb, 910004049 before | `Accounted` | A node that left its cell kept a refused write for the next nodes, and the model stopped it without a flush. | The model, mended by 653c1177. With only that change to the model, each seed passes on its own commit. |
| `--no-ids` 910001444 before | `Accounted` | A replaced node ran on with five refused writes on its disk. | The model, and it still is. `scrap_replaced` ends a run by discarding such a machine, before the operator has collected what it kept. |
| `--repeats` 722519 on that trial | `TrueReceipts` | A write got silence, and its station sent another 355 ms later. The first one's timeout closed the connection 0.3 ms before the second's answer left. That answer drew a reset, which earned `closed`. | The product has a gap, as 0.6.0 had, but breaks no promise. It knows a pipeline only by requests within 300 ms, whatever the timeout. A retry then comes sooner than `station_timeout_ms` after its write, which the promise excludes (1601). |
| `--lossy` 515521 before | `NoStaleBacklog` | In a flood of connections, a write ran that its station's TCP had repeated after 200 ms. | The checker. The record says `undated`, as the promise allows past the budget for probes. |
| `--lossy` 501323 before | `TrueConfirmations` | A station with one id took a reply that its own link had kept for its next write's. It then took that write's reply for its next poll's. | The checker excuses the first step, which the manual assumes, but not the second that follows from it. |
| `--scans` 511829 before | `TrueBreaks` | After 3 s without a quorum, a cell's leader gave way within 10 ms, and the next term marked a break. | The checker. The nodes were still cold, and it looks for the faults only in the 2.5 s before the previous record. |
| 30049 before | `TrueOutcomes` | A write was handed over on a degraded link, and its logged wait is 3 ms too long. | The checker, as for 910003717. |

The rule for a pipeline could go by the station's timeout instead of 300 ms. But a station that sits out exactly that timeout would then often pass for a pipeline, and lose its receipts. So it was left alone.

One more `Accounted` failure before, `--slow` 910000497, was also on a node that was leaving. It and two of `RightReplies` in that mode weren't traced.

## The census

Each cell gives the count before and after, over the 5,000 seeds from 910000000. The counts are of requests, so one flood can move them.

| | default | `--repeats` | `--lossy` | `--no-ids` | `--scans` |
| --- | --- | --- | --- | --- | --- |
| Excused, deadline: it lay in a stalled link | 371 → 348 | 202 → 229 | 153 → 165 | 92 → 88 | 301 → 333 |
| Excused, hold: it followed a broadcast (bug 1082) | 0 → 0 | 184 → 258 | 0 → 0 | 0 → 0 | 0 → 0 |
| Excused, lost poll: a fault | 8177 → 8017 | 3631 → 3555 | 9071 → 8988 | 2684 → 3141 | 8395 → 8420 |
| Excused, lost poll: a line without ids changed hands | 0 → 0 | 0 → 0 | 18422 → 19603 | 56796 → 56405 | 0 → 0 |
| Excused, lost poll: a write passed it | 266 → 309 | 28 → 29 | 0 → 0 | 2 → 3 | 297 → 287 |
| Excused, lost poll: its cell had not begun | 410 → 422 | 140 → 146 | 327 → 363 | 82 → 85 | 418 → 423 |
| Excused, lost poll: its controller was busy | 4643 → 4712 | 1577 → 1612 | 4992 → 5377 | 1188 → 1055 | 5822 → 5964 |
| Excused, lost poll: its id was in use | 2181 → 2086 | 1673 → 1718 | 3057 → 2999 | 3488 → 3688 | 2329 → 2215 |
| Excused, lost poll: its node was leaving the cell | 246 → 343 | 105 → 139 | 1901 → 2105 | 3001 → 2652 | 339 → 298 |
| Excused, lost poll: its station had left | 242 → 143 | 100 → 88 | 344 → 278 | 312 → 206 | 295 → 178 |
| Excused, lost poll: overload | 24151 → 22192 | 4873 → 5073 | 37075 → 37163 | 63647 → 64497 | 25446 → 28258 |
| Excused, order of polls: a fault | 0 → 0 | 1 → 0 | 1 → 0 | 0 → 0 | 0 → 2 |
| Excused, order: a stall outlasted `transit_max_ms` | 133 → 128 | 63 → 67 | 60 → 50 | 31 → 34 | 107 → 118 |
| Excused, poll: a line without ids may have been one behind | 0 → 0 | 0 → 0 | 130 → 196 | 337 → 386 | 0 → 0 |
| Excused, reply: its id was reused in a cut | 2 → 2 | 6 → 11 | 4 → 12 | 0 → 0 | 2 → 3 |
| Excused, `run_once`: the station left before its timeout, and its close crossed the answer | 0 → 0 | 1 → 0 | 0 → 0 | 0 → 0 | 0 → 0 |
| Excused, unlogged refusal: its node crashed soon | 16975 → 16970 | 4907 → 5593 | 14705 → 13672 | 19663 → 20555 | 15882 → 19070 |
| A command ran | 343078 → 342612 | 294613 → 291947 | 231448 → 229863 | 209110 → 204878 | 324568 → 327809 |
| A command ran again after a connection of under 100 ms | 14930 → 15361 | 8193 → 7876 | 9219 → 9735 | 7066 → 6535 | 13589 → 13460 |
| A command ran again under a new id | 366 → 381 | 610 → 630 | 320 → 328 | 261 → 272 | 313 → 302 |
| A command ran again under the same id | 17 → 26 | 639 → 747 | 117 → 109 | 7 → 8 | 20 → 27 |
| A new command was held back, and never ran | 23024 → 22707 | 27153 → 26050 | 30601 → 32223 | 30528 → 29393 | 22576 → 24069 |
| A write was held back after an equal one's drop | 1395 → 1614 | 1152 → 1163 | 1444 → 1538 | 1543 → 1586 | 1471 → 1455 |

No new excuse appears, and the commands that ran are within 2.1%. Most counts move both ways from mode to mode. Four rises deserve a look, and weren't traced: the holds of bug 1082 by 40%, polls that may have been one behind by 25%, double runs under the same id by 15%, and replies under an id that was reused in a cut from 14 to 28.
