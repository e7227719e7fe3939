# 451: the reset after a node's own cut throws away an answer that counts as given

## Found by
A model that had written none of the product, on real nodes.

## How it showed
A node's cable was cut for 0.5 s as a confirmation left. The retry of `mbpoll` ran again, in 9 of 9 tries.
The resend of a client that had counted 300 ids got a minute of silence, and then ran again. Release 0.3.0 gave that one the first answer.
Another model saw a retry run twice after a cut leader had written the answer to a connection whose close the cut had hidden.

## Cause
A reply counts as given once its socket has it. The fix of [bug 396](396-reset-lets-retry-run.md) took that back at only one of a node's resets.

## Fix
A connection remembers its last 16 answers to writes. Every reset takes back those that the station's TCP has not acknowledged, and so does a close after the node's own cut.
A client that has counted 256 ids is then owed the answer. Any other's repeat is neither run nor confirmed, since the answer may have arrived.

## Test
The case `own_cut_discards_answer` shows the fault without the fix, and passes with it. So do the finders' three scripts.

## Cost
A station that has not counted so many ids can't repeat that very frame for 10 s, or for a minute where it looks like a sure resend. The message `Owed` has one more byte.
If no peer took the node for lost, only the node can list the write. That needs its record to be in memory still, which it is for at least half a second after it was sealed.

## Attempts
The first one worked.
