# 361: A short cut of a floating address's holder lets a retry run twice

## Found by
A model that had written none of the product, as it tried the last fixes at the gate.

## How it showed
The holder was cut off for 100 or 200 ms under a write, and the next holder reset the station's connection. The retry ran again in nearly every try.

## Cause
As in bug 312, the old holder wrote the answer into its dead socket and reported it as given. That fix looked only at pauses.

## Fix
A node asks [whether the address has moved](337-short-stall-discards-floating-answer.md) whenever it has woken, lost a peer or changed its route under a write that is older than a cutoff.

## Test
The simulator's `cut_that_moves_a_floating_address_has_its_answer_kept_back` fails without the fix and passes with it. The finder's script passes.

## Cost
After any node is lost, the answers to such writes wait for two round trips and a commit. If both peers are lost they get silence, since the node can't tell that from a cut.
An answer that was written just before a cut, and never acknowledged, still counts as given.

## Attempts
The first one worked.
