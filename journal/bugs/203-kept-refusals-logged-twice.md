# 203: refused writes are logged twice after many restarts without a quorum

## Found by
A model that tested commit 373e9f8 on real processes, and had written none of it.

## How it showed
A node without a quorum was restarted 70 times, and refused one write in each run. When the quorum returned, those writes were in 79 or 80 records.

## Cause
The node proposed the records of all 70 processes at once, and the chain's summary remembers 64 processes. The oldest never looked logged, and went to each new leader again.

## Fix
A node proposes the records of eight earlier processes at a time, and goes on once the chain shows them.

## Test
`refusals_of_a_node_that_keeps_crashing_without_a_quorum_are_logged_once_each` in the simulator's `outcomes.rs` was seen to fail before the fix and to pass after it.

## Cost
Such a backlog takes a few more round trips.

## Attempts
A longer list in the summary would only move the limit.
