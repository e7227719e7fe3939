# 1305: a write and its resend both ran

Fixed in 0.7.0 for every probed connection, as the last section says. The others describe 0.6.0.

## Found by
A model that reviewed the known issues. It joins bugs 91, 1262 and 1263.

## How it showed
Both ran if the network had held the first up with its FIN, if a cut-off node had reset the connection, or if they came within 100 ms under a fixed id.

## Cause
A FIN that arrived with its write passed for a prompt close. Equal frames on two connections were exempt for 100 ms unless a node had noticed a fault.

## Fix
Partly fixed. A FIN earns nothing, and equal frames on different connections always take turns. Bug 1263 was not staged again, so its end rests on reasoning.

That left a fixed id's write that a loss held up until its retry, on the same connection or another. The probes date it: a loss of 200 ms costs one of them, or one shows the missing bytes.
Until a later probe finds the stream whole, a write carries the time for which it may have been kept. It is then no part of a pipeline of equal frames, and a run of an equal frame in that time holds it back. At `run_once` addresses that time also counts against its receipt.

**Still open** for a connection that isn't probed. The gate then gets the very packets that two programs on one host would send.

## Test
The case `held_write_and_retry_both_run`, and `write_under_a_fixed_id_that_is_held_up_until_its_retry_runs_once`. `so_it_does_if_its_station_is_not_probed` is an expected failure.

## Cost
Programs on one host that send the same frame are served one at a time. For about 75 ms after a lost probe, one of them can get silence.

## Attempts
[The design](../receipts-need-evidence.md) says why the exemption stays on a connection that has lost nothing.
Dating every such request early was rejected by reasoning, since each lost probe would then close a pipeline under one id. Keeping all settled writes for 400 ms broke the bound on memory in a flood.
In 10,000 seeds of `--repeats`, the double runs at `run_once` addresses after a kept first try fell from 51 to 37.

## In 0.7.0
A first try that a loss has kept for its station's timeout is dropped for its age, and spends its id. Equal writes that come together on a connection that has had a segment out of order close it.

For a host in `unprobed_hosts`, this is an assumption. A station sends a write that a cut keeps, resends it on a new connection, and the first try arrives after that has run. Or two programs on its host each send the frame once, at the times at which those arrive.

The tests are `write_under_a_fixed_id_that_is_held_up_until_its_retry_runs_once_at_most` and `so_do_those_that_a_loss_may_have_brought_together`. `so_it_does_if_its_station_is_not_probed` shows the assumption.
