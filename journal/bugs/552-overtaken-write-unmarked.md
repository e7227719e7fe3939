# 552: a device ran an old write last, and the log didn't say that it might

## Found by
A model that had written none of the product, on commit ba558648, with a mock device.

## How it showed
The device had a thread for each connection, and one stalled for 3 s under "set 100" while the leader was killed. The next leader's probes were answered by another thread, its "set 200" was confirmed, and the device then applied 100.
No line of the log had `overtaken`.

## Cause
That mark came only from a `Late` record, which needs a sender that lives to see its write acknowledged late. This write had arrived in time and in order, and its sender was dead.
A write that lay in the network for longer than `transit_max_ms` under a lost leader went unmarked for the same reason.

## Fix
Only an answer shows when a device ran a write. So the reader marks every write that is in doubt, or was forwarded with no answer. That needs no record, and holds for the chains of every release.

## Test
`a_write_without_an_answer_may_be_overtaken`, and the fault case `stalled_thread_runs_old_write_last`, which judges the marks and not the device's order.

## Cost
The mark says "may", and is also on writes that were not overtaken: a broadcast, a timeout on a connection that lived on, and a write that nothing has followed yet. The chain doesn't say which connection carried a write.
The counter `qgate_writes_overtaken_total` and its alert still count only late writes, where there is evidence. `--changes` still takes the later, confirmed value for the old one.

## Attempts
We weighed two more exact designs, and built neither.

- **A record from the leader that sends the next write.** It knows the connections, but it remembers only each controller's newest unanswered write, and a crash between its write and its record would lose the mark.
- **A reader that looks ahead for a later write to that controller.** The feed passes a line on once, often before any later write exists, so its copy would lack the mark. An export that ends in between would too.
