# 418: a stall ends a release's wait for its writes

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
One node stalled for 400 ms during the wait. The answer to a write that ran was thrown away, as in bug 380.

## Cause
One moment without a quorum, such as an election, closes the cell for good.

## Fix
With or without a quorum, a node waits while it has a write at a device, and while one of its stations waits for the answer to a committed write. Other requests are still waited for only with a quorum.

## Test
`a_release_waits_for_a_write_at_its_device_even_without_a_quorum` in `crates/qgate/tests/node/release_order.rs` was seen to fail without the fix. The finder's script passes with each of its four choices of the paused node.

## Cost
Without a quorum, a release can now wait for one write's timeout, and at most 3.5 s.

## Attempts
Waiting for every write that has been proposed would bring back the long waits of [bug 380](380-release-cuts-writes-in-flight.md) whenever a leader has died.
So from reading, one narrow case is left: a follower loses its leader before it has heard of the commit, which takes about 20 ms, and is released during that very election.
