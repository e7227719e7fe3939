# 353: a line without ids got no request if the nodes were far apart

## Found by
A model that had written none of the product, on real processes. The fix of [bug 265](265-old-leaders-poll-without-ids.md) had caused it.

## How it showed
With a round trip of 50 ms between the nodes, a serial gateway with `deadline_ms = 400` got nothing, though the leader was steady and records were committed.

## Cause
A leader asks such a line only while it holds a lease. That lasted 70% of the plant's deadline, or 35 ms, and so had always ended by the time it arrived.

## Fix
For a line without ids, the lease lasts 70% of that controller's deadline if this is longer, up to 500 ms. The successor waits just as long.

## Test
The simulator's `a_line_without_ids_is_served_by_distant_nodes_if_its_own_deadline_allows` fails without the fix and passes with it. The finder's script passes.

## Cost
A change of leader shuts such a line for up to 465 ms more. Nodes that are over 400 ms apart still can't serve one.

## Attempts
None failed.
