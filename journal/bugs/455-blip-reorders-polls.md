# 455: a blip of a follower reordered a connection's polls

## Found by
A model that had written none of the product, on real processes. Release 0.3.0 has it too.

## How it showed
A station with one id sent ten reads through a follower, whose cable was cut for 30 to 60 ms. It got the values of registers 0, 4 to 9, and then 1 to 3.

## Cause
A reply counted if it bore the route's term. The follower threw away those that came while it had no route, and then sent all open polls again to the same leader. The replies to the first copies of the later polls now counted, and passed the others.

## Fix
A node numbers its routes, and a poll and its reply carry that number in place of the term. The same leader's answer to an earlier copy counts only for a connection's oldest open poll. A poll that came alone takes any route's answer.

## Test
The simulator's `a_blip_of_a_follower_leaves_a_connections_polls_in_order` fails without the fix and passes with it. The finder's script went from 24 rounds of 30 to none.

## Cost
If a reply is lost in such a blip, the rest of its pipeline waits for the second copies. The peer protocol, which is new in this release, changed again.

## Attempts
The first fix let no earlier copy's answer count. Another model showed that a slow poll then took two or three times as long after a blip. `a_blip_of_a_follower_has_no_slow_poll_wait_for_its_second_copy` fails with that version. The finder's script still failed after that, since its node also served polls by itself for a moment, so a lone poll now takes any answer whether or not its station has ids.
Another leader's answer can't count even for the oldest poll, since it may have been read before the answer to the poll ahead of it.
We first sent the number beside the term, and the test of a poll's budget failed on the extra byte. A leader needs no term: whichever it leads in, its reply counts only if the sender's route still stands.
