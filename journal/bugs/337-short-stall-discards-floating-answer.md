# 337: A short stall of a floating address's holder discards a slow write's answer

## Found by
A model that had written none of the product, as it tried the clients on commit 29b0813.

## How it showed
The holder stalled for 30 ms under a write that took 100 ms. The address stayed, but the station got silence in 12 of 12 tries, and its resend ran again in 9.
So it went when all three nodes stalled together. The fix of bug 312 had caused this.

## Cause
That fix took the address for moved whenever the node woke more than a cutoff after the write had come.

## Fix
That is now only a reason to ask. The node asks both peers how long their logs are, and holds the answer until its own committed chain is as long as either.
A move that was made without it is in both logs, so its chain then shows whether there was one.

## Test
The simulator's `answer_by_a_floating_address_is_kept_back_only_if_that_has_moved` fails without the fix and passes with it. The finder's script passes.

## Cost
Two new messages between nodes. After a pause, such an answer waits for two round trips and a commit, and so do those that are to be cleared behind it. Without a quorum it is still lost.

## Attempts
Going by the length of the pause would have been one more guess, and wrong when all nodes stall. The leader's clearance won't do either, since the woken node may take itself for the leader.
