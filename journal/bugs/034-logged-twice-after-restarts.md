# After 64 restarts of a peer, a write was logged twice

## Found by
Three models that tested 49e09ef, each by itself.

## How it showed
A follower was cut off just after it had relayed a write, and another node restarted 70 times. When the cut healed, the forwarded write was logged again as `dropped`.

## Cause
The chain's summary remembers the newest record of 64 processes, and forgot the one that it had not heard from for longest. That was the living one.

## Fix
An incarnation now begins with 16 bits of a hash of its node's name. From record format 4 on, the summary forgets a process that has two later ones of the same node. Older chains fold as they did.

## Test
`write_of_a_node_that_is_cut_off_is_logged_once_however_often_a_peer_restarts`.

## Cost
An incarnation has 48 random bits, where it had 64.

## Attempts
A longer list would only move the bound.

One finder's script no longer reaches its verdict. After each kill it waits 5 s for one unchanging frame to be confirmed, and that frame now gets 10 s of silence (bug 91).
An adapted copy has a new id for each try. It shows the fault on 49e09ef and passes with the fix.
A second model read that copy and saw both results. Only the wait between restarts differs, and the write that is judged is the same.
