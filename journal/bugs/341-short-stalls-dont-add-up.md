# 341: Several short stalls in a row don't count as a delay

## Found by
A model that had written none of the product, as it tried the clients on commit 29b0813.

## How it showed
A node stalled three times for 250 ms. A station without ids got the answer to a poll that it had given up, in 8 of 8 tries.

## Cause
Only the last pause was looked at.

## Fix
Commit 3e7dffe, the fix of bug 318, had already ended it. [Its rule](../late-answers.md) goes by the request's age.

## Test
The simulator's `several_short_pauses_add_up` was added afterwards, and was not run on the old code. The finder's script failed for the finder on 29b0813, and passes from ffd979b on.

## Cost
None.

## Attempts
None was needed.
