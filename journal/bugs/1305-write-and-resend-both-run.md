# 1305: a write and its resend both ran

## Found by
A model that reviewed the known issues. It joins bugs 91, 1262 and 1263.

## How it showed
Both ran if the network had held the first up with its FIN, if a cut-off node had reset the connection, or if they came within 100 ms under a fixed id.

## Cause
A FIN that arrived with its write passed for a prompt close. Equal frames on two connections were exempt for 100 ms unless a node had noticed a fault.

## Fix
Partly fixed. A FIN earns nothing, and equal frames on different connections always take turns. Bug 1263 was not staged again, so its end rests on reasoning.

Both still run outside `run_once` if they have a fixed id and arrive together on one connection. They also do if a cut holds the first up, and its old connection stays open and takes the answer.

## Test
The case `held_write_and_retry_both_run` is now sound. `write_under_a_fixed_id_that_is_held_up_until_its_retry_runs_once` remains an expected failure.

## Cost
Programs on one host that send the same frame are served one at a time.

## Attempts
[The design](../receipts-need-evidence.md) says why the exemption stays on one connection.
