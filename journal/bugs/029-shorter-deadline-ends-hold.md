# 29: a restart to a shorter deadline ends a hold early

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
The deadline was lowered from 8 s to 1 s by restarts in turn, while the leader had a recipe queued. Its successor sent a
newer write, and the old leader then overwrote it.

## Cause
A disk doesn't say how long its writes have left, so a node took the longest deadline of its own file, which was the new
one. Installed history, the boot memo and a peer's word of a stall were capped in the same way.

## Fix
The chain's `layout` record gives the longest deadline of the writes after it. [layouts.md](../layouts.md) has the design.

## Test
`a_shorter_deadline_does_not_end_the_hold_for_an_older_write`, in `crates/qgate/tests/node/reloads.rs`.

## Cost
Record format 4, and one record of 21 bytes before the first write under each new list of controllers.

## Attempts
Taking the largest allowed deadline, 10 s, needs no new record, and would hold a controller that long after ordinary
restarts. Asking the appender fails just when it matters, since that node is paused or cut off.
