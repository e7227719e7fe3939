# 1393: a planned stop or a move loses writes

## Found by
A model that had written none of the product, on the released program.

## How it showed
Bugs 410, 1180, 1240 and 1281 have four ways. In a fifth, a busy serial line kept the source address from the new leader for half the deadline, so that a prompt controller's write was dropped in 10 of 10 stops.

## Cause
By the code, the new leader waits for writes that the old one can no longer send.

## Fix
None yet.

## Test
The test of bug 410 is expected to fail. The fifth way has no test of its own.

## Cost
None.

## Attempts
None has been made. The old leader could drop its queue for a line without ids as it hands over.
