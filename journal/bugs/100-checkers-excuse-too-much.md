# 100: the checkers excuse more than the manual does

## Found by
A model that had written none of the product, reading the checkers of commit 49e09ef beside the manual.

## How it showed
It listed 35 excuses, several of which had hidden real bugs. No checker had a device without ids or one that queues requests, and the model check lacked the lease and replaced machines.

## Cause
When a run failed for a lawful reason, its excuse was written as widely as was easy, such as "the node crashed at some time".

## Fix
Each excuse is narrowed, or has its reason in the checker. "Kept" marks what is still wider than the manual.

| | checker | what it excused | what it demands now |
| --- | --- | --- | --- |
| 1 | Simulator | Any write could be absorbed if any node was silent. | The write's own node was lost before it had reported the reply, or its leader was lost, and no earlier resend had the answer. A retry on the same connection needs the leader's loss. |
| 2 | Simulator | A double run soon after a stop, past a connection's first frame, or beside any pause or cut. | None of these excuses it. Kept: one peer must have heard the node until its loss, run on, and stayed in touch with the third. |
| 3 | Simulator | Only the try just before was compared. | A resend is compared with the last try that ran or was answered. |
| 4 | Simulator | It trusted what the engine was told of a connection's first id. | That id is read from what the station sent. |
| 5 | Simulator | Exception 10 was judged by frame. | No resend of a write that ran gets it, after a crash, a pause or a cut. |
| 6 | Simulator | Silence was always right. | A poll goes unanswered only beside a fault, an overload, a write that passed it, or a change of leader on a line without ids. |
| 7 | Simulator | A crash at any later time excused a missing reply or record. | It does so only if the cell had no 400 ms of peace before it. |
| 8 | Simulator | Disorder 20 ms before `transit_max_ms` was over. | The packet must have lain for longer than that. |
| 9 | Simulator | Disorder if any node seemed silent. | That excuse is gone. |
| 10 | Simulator | No late mark under 520 ms, or if the sender ever crashed. | A prompt device's write needs one from 10 ms after its deadline. Only a crash soon afterwards excuses it. |
| 11 | Simulator | Any reason for a drop, and any wait up to the deadline. | A reason must have arisen. The wait is true to a millisecond and the round trip to the leader. Kept: how a write's time was spent can't be seen from outside. |
| 12 | Simulator | One stop ended the checks of amendments and counters. | A stop excuses only that process. |
| 13 | Simulator | A paused node got 3 s for its own cable. | It gets 300 ms. Kept: the part of the cut in which it was paused doesn't count, which is bug 32. |
| 14 | Simulator | Progress only after all faults, and any number of leaders. | From 2.5 s after each fault, a write is dropped only for a lack of time. Without a fault no node loses the lead twice in 2 s, and a healthy cell under an even load changes its leader at most once. |
| 15 | Plant | Resends only after a follower's crash. | They are judged after the leader's too, and after a pause or a cut from the peers. Kept: a power cut may swallow a reply that was made. |
| 16 | Plant | A command with unclear records left two checks. | It needs two copies, and one of its records must fit the order. |
| 17 | Plant | Any fault or lost write excused a missing record. | Only a fault of its node, its leader or the quorum does, or an overload of its node. |
| 18 | Plant | A stall at any node excused lateness. | It must be at the write's sender or at the controllers. |
| 19 | Plant | Marks only past 70 ms. | Kept: it can't see the way to the node, and no device is sure to be prompt on a shared machine. Row 10 covers those. |
| 20 | Plant | Any fault excused a log out of reach. | The fault must last to the end of the run. |
| 21 | Plant | P1 by the final folders, and P5 for single faults. | P5 holds where two faults overlap. Kept: reading the logs at each write would change the run. |
| 22 | Plant | Every `in_doubt`, and any logged answer. | An answered write stays in doubt only if its own node failed, and the log must have its answer. |
| 23 | Black box | Service only at 500 ms in CI. | Kept: CI shares its machine. The simulator checks service at 50 ms. |
| 24 | Black box | Every `in_doubt`, and a missing answer. | An answered write has its answer in the log, and is amended if its node ran on. |
| 25 | Black box | Any stall of any cable, and 300 ms more. | It must be the sender's cable or the controllers'. Kept: the 300 ms in which the held packets drain. |
| 26 | Black box | With captures, a logged wait beyond the deadline. | It is a finding. |
| 27 | Black box | Resends: two frames, function 16, a stopped follower. | Any number of frames and any function, after any node's kill or pause. After a kill, another node's pause excuses nothing. Kept: a cut is timed only to a second. |
| 28 | Black box | Exception 10 only if every try got it. | Each frame that got it must not have run. |
| 29 | Black box | Missing records near any fault. | Another node's fault excuses no pipelined write. Kept: the 2 s around its own node's, since faults are timed only to a second. |
| 30 | Black box | A floating station's backlog. | It is checked after any node's cut. |
| 31 | Black box | Arrival by the log's own time, to 100 ms. | Kept: the machines' clocks agree no better. With captures, other checks need no log. |
| 32 | Black box | Identical writes got their receipts in chain order. | Kept: a controller can't tell them apart. |
| 33 | Black box | Doubt after exception 10 through two whole faults. | The leader must have failed after the write had come. |
| 34 | Black box | Two deadlines of outage, no floating stations, and a second's hold with a source address. | Such a hold may take one deadline. Other checks allow nothing for a harmless fault, and follow floating stations. |
| 35 | Black box | Any stop within 0.5 s excused a missing mark. | A pause must overlap the stall, and a planned stop excuses nothing. |
| 36 | Simulator | After a flood, any heap for 61 s, and as long for late outcomes. | There is no such wait. An engine may hold 2 MiB for each cell, and 512 bytes for each write in doubt. |
| 37 | Simulator | With no fault, a duplicate whose twin was answered up to a deadline before it. | The two must arrive within a deadline. Kept: beside a fault, either may be held up on its way to the leader. |
| 38 | Simulator | Any new term counted as the loss of a leader. | A fault, a move or an accepted loss must lie within 500 ms before it or while the write is under way. |
| 39 | Simulator | Without ids, another's answer after any stall of two timeouts, or a hang-up beside any change of leader. | The stall needs a change of leader, which is bug 19. The hang-up needs a deposed leader that was cut from both peers, which is bug 265. |
| 40 | Plant | In a run that listed no faults, any doubt once there was a second term or a disconnection. | That excuse is gone. Whoever kills a node lists the fault. |

Rows 36 to 40 are excuses that came in with the other rows, and that a second model found by reading. It also took a duplicate's twin on the same connection for a new excuse.
That was a mistake: each simulated request has a port of its own, so the old comparison of sources let the same twins through.

The simulator's controllers queue each connection's requests under `--scans`, and stand behind a gateway without ids under `--no-ids`. Its stations reuse ids in four ways.
No run may confirm two commands, whatever the faults. A new command that can't be told from a resend may still get the answer of an earlier one that nobody heard, which is then its only run.
The plant and the black box have neither kind of device.

The model check has a replaced machine that runs on, and a model of the lease. [The journal of the model](../model-check.md) has their bounds.

The narrower checkers found [a hold that never ended](199-hold-never-ends.md), a recovering node that [refused a resend](004-exception-for-done-write.md), and bugs
[260](260-new-command-gets-lost-answer.md), [261](261-stale-node-refuses-resend.md), [262](262-copied-history-forgets-lost-writes.md) and [263](263-third-try-runs-again.md).
They also found [264](264-resend-after-two-faults.md) and [265](265-old-leaders-poll-without-ids.md), which are open.

One check was too strict for a busy machine. The black box ignored `early_ms`, and failed when a node stood still for 0.4 s under a deadline of 500 ms.
It now allows what the record admits, but only for a write that was on time by its true arrival.

A million fresh seeds ran on four builds while the checkers and the engine were being mended, 100,000 of them with `--scans` and as many with `--no-ids`. Of those, 62 failed.
The last 180,000 ran on the finished engine, and five failed. Two were the checker's mistake about a device that is sent four requests at once, and three are listed with bug 264.

These seeds are leads that nobody has traced. A change to the engine gives a seed another course, so each needs its build.

| seed | build | finding |
| --- | --- | --- |
| 501010852 | ccac3e7 | `OneReply`: a node that left its cell in a move exited as drained, with a write unanswered. |
| 501060866 | ccac3e7 | `LateWritesMarked`: a write arrived 0.08 ms late with no mark. The rule for `MaybeLate` may lack an allowance for the clocks' drift. |
| 100722 | Not recorded. It passes on ccac3e7. | `OnlyResendsAbsorbed`: request 94 was dropped as `duplicate`, and the checker found no twin. |
| 11402 | cd1c657 | `OnlyResendsAbsorbed`: a frame was answered from the log though its connection had carried a new request, as in bug 264. |

The first two were the only failures of 80,000 more fresh seeds.

Two more have been traced on ffd979b. Seed 15914 with `--no-ids` was [bug 347](347-stop-leaves-polls-open.md). Seed 5214 with `--scans` was the checker's mistake.
Its poll waited out `timeout_ms` behind a controller that was never idle, as the manual allows. The checker also asked for that controller to be busy before the cell's first election, and now doesn't.
A second model read that change to `may_go_unanswered`. It touches only a poll that came before its cell's first commit, and such a poll must now wait out a whole deadline after that commit. It found no strictness lost.

## Test
The narrowed rows have spoiled records in the simulator's `tests/sim/checkers.rs`, the plant's `src/check/tests` and `tools/blackbox/selftest.py`.
Those for rows 1, 2, 10, 11, 15 to 18, 20 to 22, 24, 25, 27, 29, 30 and 33 to 35 were run against the checkers of commit 373e9f8, which let them through.
The planted bug `trust-the-first-reply` shows that the device without ids can give a wrong answer.

For the excuses that commit a042945 narrowed, another model put each old one back, alone. Each then let through what its test catches today.

| row | what is planted | caught by |
| --- | --- | --- |
| 27 | A resend runs after its node's kill, beside another node's pause. | `tools/blackbox/selftest.py` |
| 36 | The patch `hoard-for-each-doubt` has an engine hold 9 MB for 3,601 writes in doubt. | `thousands_of_writes_in_doubt_stay_within_the_bound_on_memory` |
| 37, 38 | With no fault, a write is dropped as the duplicate of one 51 ms away, or of one across a handover. | `duplicate_whose_twin_is_over_a_deadline_away_with_no_fault` |
| 39 | A poll gets another's answer after a stall under one leader, or after a hang-up. | `poll_gets_anothers_answer_on_a_line_without_ids` |
| 40 | In a run with a disconnection and no listed fault, an answered write stays in doubt, or a command has no record. | `an_answered_write_stays_in_doubt_only_if_its_own_node_failed`, `a_fault_that_nobody_listed_excuses_no_missing_record` |

Row 36 and the missing record had no such test until then. Seed 3303 with `--no-ids` was the one failure of 12,000 on the engine of commit f2fe081, and is not traced: a resend of a write that ran was refused, after two nodes' disks were set back or wiped.

## Cost
None to the product.

## Attempts
Demanding a reply from every process that outlived a request by 400 ms was wrong, since a possible resend may wait for the controller's timeout.
So was counting on peace alone, since a cell that waits for an operator has no fault in force and no quorum.

The plant's check of doubts at first failed a test that kills a node without listing that fault. Standing back in such a run hid too much, since a healthy cell moves its lead too. The test now lists its faults.
A gateway as quick as the other devices hid the planted bug from 600 seeds, since no reply outlasted an election.

A bound of two changes of leader between faults was wrong: the lead returns to the first node, follows the stations, and returns again when they stop.
`no_quorum` is a true reason on a healthy cell too, when a write has waited behind its connection's polls.
