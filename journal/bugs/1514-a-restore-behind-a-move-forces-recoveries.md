# 1514: after a restore from before a move, every restart forces a recovery

## Found by
A model that had written none of the product, on the released program.

## How it showed
With one node down, restarting another's program stopped the cell, though its boot memo was good.

## Cause
The roster had the move, and the restored chain didn't. At each start the node took it for a move that it had missed.

## Fix
A new leader logs the cell's nodes again if its chain lacks their last move.

## Test
The case `restore_behind_a_move_forces_recoveries`.

## Cost
One `members` record after such a restore.

## Attempts
None failed.
