# 372: a node without a leader polled a device that needs pauses

## Found by
A model that had written none of the product, on real processes.

## How it showed
A follower was cut from its peers, and went on polling a device with `gap_ms = 100` for its own station. The device discarded 12 to 14 of 30 writes that came through the leader.

## Cause
Each node keeps the pause only after its own requests.

## Fix
A node without a leader doesn't poll a device that has `gap_ms`.

## Test
The unit test `a_device_that_needs_a_pause_is_polled_only_by_its_leader`, in `node/src/event_loop/commands.rs`, covers the rule, but doesn't build without the fix.
The case `lone_node_polls_paced_device` fails on ffd979b, and passes with the fix. The finder's script failed before the fix, and passes with it.

## Cost
Such a device gets no polls without a quorum, since a lone node can't know that nobody else is serving it.

## Attempts
None failed.
