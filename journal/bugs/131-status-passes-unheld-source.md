# 131: `status` and `doctor` passed while an unheld source address stopped every write

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
Another host took the source address while the nodes were stopped. Every write was then dropped, and `status` blamed a busy controller and exited with 0.

## Cause
The source address never counted, since a cell that has not used it yet writes without it.

## Fix
Each node reports whether a controller's writes wait for the address. On the leader, that is an outage. See [the rule](../status-needs-evidence.md).

## Test
`a_source_address_that_another_host_has_taken_fails_the_status`, in `crates/qgate/tests/field/health.rs`.

## Cost
None.

## Attempts
None failed. The chain still gives `controller_busy` as the reason for these drops.
