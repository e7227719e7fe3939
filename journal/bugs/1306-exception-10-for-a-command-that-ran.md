# 1306: exception 10 for a command that ran

Fixed in 0.7.0, as the last section says. The others describe 0.6.0.

## Found by
Several models that tested 0.5.0 on real processes.

## How it showed
A follower was cut off as the controller ran a dose. Its station polled 300 times and retried, and got exception 10. In bug 503, an old exception crossed a retry that then ran.

## Cause
A node took any write at the end of a count of 256 ids for new, and refused it with no leader's verdict. Nothing looked whether a refusal had arrived before its id came again.

## Fix
Only a leader gives exception 10, once the write's time is up. A write under the id of a refusal that is unacknowledged, was repeated or left late is dropped, and its connection closes.

That left 907 false exceptions in 20,000 seeds of `--repeats`, with two causes. A receipt ended the memory of a run, though the program had not read the answer. And a first try that a cut had kept ran after its retry had been refused.
Every node now remembers each command of the last minute, whatever its receipt, and a refusal bars equal frames on older connections. [The design](../true-refusals.md) has the rule.

**Still open:** a station under one id retries just before the exception comes, and a loss keeps that retry. Only probes tell it from a retry that the exception has prompted. `--repeats 8200082` showed it.

## Test
`node_without_a_quorum_tells_of_no_drop`, `retry_does_not_run_after_it_has_got_the_refusal_that_a_cut_kept`, and the simulator's `refusals.rs`. The checker `TrueRefusals` goes by each command's true identity, and knows no receipts. `nor_does_it_if_its_station_is_not_probed` is an expected failure.
The black box's `judged_drops_get_exception_10` demands the exception for a write that runs out of time behind a slow one.

## Cost
Stations get silence without a quorum, in overload, for a write that is dropped early, for a command that has run in the last minute, and for a minute after their leader's restart.

## Attempts
[An earlier design](../receipts-need-evidence.md) has the attempt to repeat the refusal. The first fix stopped at the receipts, and the manual assumed the rest away, which was no fix.

## In 0.7.0
Exception 10 spends its id, so the next frame under it doesn't run, whether or not the connection is probed. [The design](../receipts-and-spent-ids.md) has the costs.

The tests are `nor_does_it_if_its_station_is_not_probed` and `a_write_under_the_id_of_a_refusal_does_not_run`.
