# Knowing that a station has had its answer

The evidence for each verdict was replaced in 0.7.0 by [one rule for receipts](receipts-and-spent-ids.md).

## Problem
A repeat can be judged from the chain only if the chain says which answers arrived. Only the station's node can know that, and asking the kernel after each write would add a system call to each.

## The rule
`session/src/deliveries.rs` gives each write one verdict.

| verdict | evidence |
| --- | --- |
| `Delivered` | TCP has acknowledged the answer, and either did so within 300 ms or never had to repeat anything. |
| `Closed` | The station closed within 100 ms of the write or of its answer. No timeout is that short. |
| `Undelivered` | Neither |

One reading of `TCP_INFO` judges every answer so far. The probes of a remote station already take one every 75 ms, so such a connection pays nothing.
Any other is read by the sweep, four times a second, and only if an answer awaits its verdict. A write with the bytes of an unjudged one has the kernel asked at once, since the verdict must reach the leader first.

## Options
These were weighed by reasoning.

- **The station's next request as evidence.** That was the plan, since it is free. But a station that keeps several requests open goes on sending while its replies are lost, and at a low rate it looks just like one that waits.
  Its writes would be settled in exactly the cut in which it tries them again. `further_requests_prove_nothing_while_the_answers_are_lost` keeps that out.
- **Timestamps of acknowledgements on the error queue.** They are exact, but each costs a wake-up and a read.
- **The unacknowledged bytes alone.** A node that looks late, after a pause, couldn't tell a prompt acknowledgement from one that took seconds. The count of repeats and the time of the last acknowledgement do.

## What it can't know
An acknowledgement doesn't show that the program read the answer. A station that has timed out on a slow device has its answer `Delivered` all the same, and its retry runs, as on a direct connection.

When a floating address moves, a busy connection is closed as its last answer leaves. That answer is `Undelivered` unless its acknowledgement is already there, although it most likely arrives.
