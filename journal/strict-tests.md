# Making the loosened tests strict again

## Problem
A model read every change to the tests since 0.4.0, and found 14 that had followed a failure by demanding less. The known issues also lacked 51 of the 110 bugs that the journal knew of.

## What was restored
| loosening | now |
| --- | --- |
| The network's tests kept their folders in memory. | They are on disk. Those that allow no dropped write run alone. |
| The bad cable's stations had an `rto_min` of 30 ms, and its twin allowed any number of lost confirmations. | Linux's own timeout is back. Each failed write must be logged as late or unanswered, and each kind is bounded by the packets of that kind that were lost. |
| A healthy cell could lose four polls. | Each lost poll must have been passed by its own connection's write. |
| The last node could lose 1% of its polls. | The limit is 0.5% in every run. We first kept that as an expected failure, which 64 seeds didn't show. |
| A carried write's wait could be a deadline off. | It is bounded by the first carried request's arrival. |
| Four cases passed on either verdict. | That kind of case is gone. One is fixed, and the others showed their faults in 30 of 30 runs on a busy machine. |
| The planted bugs and the black box's stalls ran outside CI. | Both are in it. |
| Some cases ran at a higher priority, beside the Rust tests. | They run apart. The four that judge safety also run at normal priority. The Rust tests that take priority have no such twin yet. |
| The simulator's checkers excused double runs and crossed refusals. | See [receipts need evidence](receipts-need-evidence.md). |

No test stops a node under a stalled disk yet, and the rare failures of [bug 97](bugs/097-tests-that-failed-now-and-then.md) are still untraced.

## One list
The old list was checked only against the fault cases, and only for numbers in brackets, so a line could lack a test and a Rust test could lack a line. `tools/check_known_issues.py` now compares all of both.

## What the simulator's checkers now allow

A second model listed where the later fixes loosened them. The counts are of 20,000 seeds of `--repeats`.

| checker | what it allows | count |
| --- | --- | --- |
| `TrueConfirmations` | A new command gets the answer of an open one with its id and bytes. That is part of bug 1313. | 0, and `--lossy 5894` |
| `OnlyRepeatsHeldBack` | A write is held back for 10 s after an equal one may have been refused. It dates an inherited refusal by the election, so only a script checks that a restart revives none. | 5,606 |
| `OnlyRepeatsHeldBack` | It is held back within 900 ms of an equal one if a loss may have kept it, or if it came before the answer to what looks like its resend. | Not counted |
| `RunsOnce` | A station left before its timeout, and its close crossed the answer. This replaced an excuse for every brief connection. | 9, against 8,104 |
| `TrueRefusals` | An equal frame of another command gets the exception. It now allows none for a try of the same command. | Not counted |
| `RightReplies` | A poll is lost with a connection that a hasty write under an old id has closed. | With other ids in use, 3,819 against 3,874 |
