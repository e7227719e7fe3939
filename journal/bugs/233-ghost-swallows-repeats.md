# 233: every repeat of a dropped write is swallowed after a short cut of the leader

## Found by
A model that tested commit 373e9f8 on real processes, and had written none of it.

## How it showed
A leader was cut off for 0.3 s as a follower relayed a write. The next leader dropped that write, and each repeat of it was then dropped as `duplicate` for a minute.

## Cause
The old leader took the follower for lost, and listed its own uncommitted record of the write. When it was back it told its peers. That record was in no chain, so no outcome ever ended it.

## Fix
A listed write is void once the committed chain has another record at its index, or has its origin at an earlier one.

## Test
`record_that_only_a_cut_off_leader_had_keeps_no_repeat_from_running` in the simulator's `retries.rs` was seen to fail before the fix and to pass after it.

## Cost
None. A node that is told of such a record only after that part of its log has left memory can't judge it, and keeps it for the rest of the minute.

## Attempts
Listing only committed records would miss a write whose leader and whose own node were lost together.
