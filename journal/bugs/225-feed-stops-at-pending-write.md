# 225: `feed --once` succeeds without the writes behind a pending one

## Found by
A model that had written none of the product, as it tried the clients and connectors on commit 373e9f8.

## How it showed
One controller hung under a write. Twenty writes that its neighbour had confirmed 2 s earlier were not sent, and the feed exited with 0.

## Cause
A cell's lines go out in chain order, so a round ends before the first write that has no outcome. Nothing compared that end with the chain's.

## Fix
`--once` first asks where each chain ends, and makes rounds until it has delivered that far. After 30 s it exits with 2.

## Test
The case `feed_stops_at_pending_write` failed without the fix, and passes with it. The finder's script passes.

## Cost
One more question to the nodes, and the wait for the slowest write. A feed that keeps running still counts such a round as good, and sends the lines
once the write has ended.

## Attempts
Failing the round at once would have failed nearly every run in a busy cell, which always has a write on its way.
