# What a close settles, and when a drop may be told

## The problem
Of 180,000 seeds, [101 failed](proving-the-judge.md#what-still-fails): 48 by [bug 623](bugs/623-timeout-passes-for-farewell.md) and 20 by [bug 622](bugs/622-refused-though-a-try-runs.md).

## Closes
Five conditions searched a connection's requests for a sign of a timeout, and each forgot some.

| a close settles | verdict |
| --- | --- |
| Only a write that is alone on its connection | Not built. A script that sends two writes and closes couldn't repeat them for 10 s. |
| The open writes, if the station had every reply under 100 ms before, and has acknowledged those | Chosen. It takes a count and a time. On real nodes, 30 such scripts in a row ran all 60 writes. |

A reset still counts from the answer, for bug 474, but only if that write was the one request of the wait. A request that never gets a reply makes the wait last for good, so that connection's close settles nothing.
Our first form let a new wait begin beside an open broadcast, which 2 of 70,000 seeds seem to have shown. We read one.

## Refusals
| cause | fix |
| --- | --- |
| A leader took equal commands within 100 ms on one connection for a pipeline, and a new leader dates what it inherits late. We had blamed hasty stations. | The exception is gone. |
| It looked only at tries that were earlier in the log. | It also looks at those that came earlier. |
| A session refused a retry while an equal write was open, before it or behind it under one id. | It keeps that refusal back. |
| A node closed a broken pipeline while a write waited, so the retry passed it. | It closes once its writes have ended. Dropping the waiting writes would have missed those on their way to the leader. |
| A write was dropped before its time was up, when an earlier try could still reach the log. We found this by reasoning, and no seed showed it. | It gets silence, unless its connection has counted 256 ids. |

The first fix had a cost that we missed. Admission counted only the drops that a station could be told of, so a flood of one command was logged in vain: 959 drops beside 671 answers. It now counts the silent ones too.

## Where the checkers were wrong
One forbade holding back a write that its own resend had passed by under 80 ms, while another forbade running it. One counted the device's work on earlier requests as the gate's delay.
One missed a write that was sent before a handover and delivered after it. One wanted an answer for a station that had gone. So part of the fall below is theirs.

| code | seeds | failed |
| --- | --- | --- |
| Before | 180,000 | 101 |
| With the first fixes and the old checkers, a7f44d45 | 70,000 | 19 |
| With the new checkers, b02fb4ee | 130,000 | 9 |
| With silence for early drops, 830fff7c | 240,000 | 10 |
| With the fix of bug 621, just before its rebase to fdbddef2 | 450,000 | 22 |

Three tenths each had no option, `--lossy` and `--repeats`, and the rest `--scans` or `--no-ids`. None of the last three rows failed `TrueReceipts` or `TrueRefusals`.

## What still fails
These have [since been traced](last-failing-seeds.md).

| seeds | one of them | what was seen |
| --- | --- | --- |
| 6 | `--lossy 54125185` | An equal frame is dropped as `duplicate` after its original's receipt. Those that we read in earlier rows had been open together under one id. |
| 6 | `--repeats 54027219` | A write is `held` with no fault. Two of an earlier row followed a broadcast to a device that delays its acknowledgements by 200 ms. |
| 4 | `--repeats 54107427` | A false confirmation. This one is [the rest of bug 621](bugs/621-timer-shifts-an-unseen-pipeline.md). We didn't read 54218454, 54346486 and 54426628. |
| 2 | `--repeats 54066229` | A node counts a resend that the chain lacks. Not traced. |
| 1 | `--no-ids 54319861` | **The chain keeps a wrong answer.** Not traced. |
| 1 | `--repeats 54306507` | **A late write has no mark.** Not traced. |
| 1 | `--no-ids 54159582` | A write in a deep pipeline under one id is neither logged nor counted. Not traced. |
| 1 | `--repeats 54098188` | A refused write is logged twice, after restored disks and about 160 starts. That fits bug 452. |

Earlier rows also had bug 93 once, and a second answer to a retry that TCP had kept, which its station took for the next write's. Two retries ran 296.5 ms into a window of 300 ms, perhaps because a relayed arrival is dated early.
