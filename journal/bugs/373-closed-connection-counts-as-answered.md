# 373: After a leader's pause, an answer to a closed connection counts as given

## Found by
A model that had written none of the product, as it tried the last fixes at the gate.

## How it showed
The leader was paused for 700 ms under a follower's write. The station timed out and closed, and its retry behind a poll ran again.

## Cause
A node looked whether the connection was still open only if it had itself been away, and only after 250 ms.

## Fix
It looks after any fault under the write, from the shortest timeout of 100 ms on.

## Test
The simulator's `answer_that_a_paused_leader_held_up_is_not_given_to_a_closed_connection` fails without the fix and passes with it. The finder's script passes.

## Cost
A station that half closes its connection can't be told from one that has left. It loses such an answer, unless it has counted 256 ids.

## Attempts
The first one worked.
