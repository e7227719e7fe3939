# 100: the checkers excuse more than the manual does

## Found by
A model that had written none of the product, reading the checkers of commit 49e09ef beside the manual.

## How it showed
It listed 35 excuses, several of which had hidden real bugs. No checker had a device without ids or one that queues requests, and the model check lacks the lease and replaced machines.

## Cause
When a run failed for a lawful reason, its excuse was written as widely as was easy, such as "the node crashed at some time".

## Fix
Partly fixed. These are narrower now:

| checker | what it now demands |
| --- | --- |
| Simulator | A frame is taken for a resend only if a node was lost or silent between the two. The id that opened a connection is read from what the station sent. |
| Simulator | A resend is compared with the last try that ran or was answered, however many came to nothing in between. |
| Simulator | A crash excuses a missing reply, record, amendment or late mark only if the cell had no 400 ms of peace before it. It excuses only that process's counters. |
| Simulator | A poll goes unanswered only beside a fault, an overload, or a write that passed it. |
| Simulator | A drop can't name a rule, a moved address, a hold or a lost leader where there was none. |
| Simulator | Disorder needs a packet that really lay for longer than `transit_max_ms`. A pause excuses only its own part of a cut cable. |
| Plant | A command needs two copies even if it is unclear which of its records arrived. A fault in another cell excuses no missing record. |
| Black box | Each frame that got exception 10 must not have run, and a resend that is due its answer must not get it. Resends are judged however many tries follow. |
| Black box | An answered write can't stay `in_doubt` if its node ran on until the cell was calm. A logged wait beyond the deadline counts with captures too. |

The simulator also has controllers that queue each connection's requests, under `--scans`.

The narrower simulator showed three things, whose reasons now stand in its checkers. A node that is paused during a cut of its cable misses the cut, which is bug 32.
A poll is given up while a write that passed it is undecided, even if that write is then dropped. And a machine that is replaced while it is cut off never logs the writes that it refused.

One check was too strict for a busy machine. The black box ignored `early_ms`, and failed when a node stood still for 0.4 s under a deadline of 500 ms.
It now allows what the record admits, but only for a write that was on time by its true arrival.

190,000 fresh seeds found [a hold that never ended](199-hold-never-ends.md), and a recovering node that [refused a resend](004-exception-for-done-write.md). Both are fixed.

**What is open.**

- One of those seeds is not settled. A frame that followed a poll on its connection was dropped as a duplicate, and its next try got the answer of a lost node's write.
  `OnlyResendsAbsorbed` rejects that. It was seed 71010733, just after the checkers were narrowed.
- The simulator needs no late mark under 520 ms, and takes any `waited_us` from the true wait up to the deadline. It judges exception 10 by frame, apart from resends after a crash.
  It excuses a double run within 40 ms of a process's start, past a connection's first frame, and beside a pause or a cut. It checks progress only after the last fault.
- The plant judges resends only after a follower's crash. A stall at any of a cell's nodes excuses a late write, marks are needed only past 70 ms, and any fault on a node excuses its unreachable log.
  It checks P1 by the final folders and P5 for single faults, passes every `in_doubt`, and leaves ambiguous commands out of the check of order.
- The black box checks service only at 500 ms in CI, which shares its machine. Its margins of 100 ms to 2 s around faults and stalls are unchanged, as are its rules for floating stations, identical writes and outages.
- Devices without ids are only in the line's model, `crates/system/device-io/tests/line/model`, so no random run puts one behind three engines. The plant and the black box also lack a device that queues requests.
- The model check still lacks the lease and replaced machines, which only the simulator covers.

## Test
Each row has a spoiled record that the old checker passed, in the simulator's `tests/sim/checkers.rs`, the plant's `src/check/tests/commands.rs` or `tools/blackbox/selftest.py`.

## Cost
None to the product.

## Attempts
Demanding a reply from every process that outlived a request by 400 ms was wrong, since a possible resend may wait for the controller's timeout.
So was counting on peace alone, since a cell that waits for an operator has no fault in force and no quorum.
