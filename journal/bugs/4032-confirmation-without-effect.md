# 4032: a command is confirmed and doesn't take effect

## Found by
A model that had written none of the product, on real processes of 0.7.0. The manual had stated both as assumptions.

## By a replayed answer
A station gave up on "set 100", another set 200, and the first sent its frame again. It got the old confirmation, and the register kept 200.

**Cause.** After a count of 256 ids, the session replayed the answer by itself, however much had happened since.

**Fix.** It does so only if the node has a leader and a quorum, and its log shows that no other write to those registers has followed. Otherwise the frame is a `duplicate`, and gets silence.

**Cost.** A true resend gets no second confirmation after such a write, or once its first try has left the node's memory. TCP still delivers the first.
The leader could judge this exactly, but the reply would then wait for it in the middle of the rules for pairing. So a write that is on its way to this follower can still be missed.

## By a reply that TCP repeats too late
A station with a fixed id lost a confirmation and its first repeat, gave up, and took the next repeat for the answer to a write that was rejected.

**Cause.** Such a connection was reset only if its station also failed to answer probes.

**Fix.** That detector is replaced by the rule itself. A reply without an id that is unacknowledged at four fifths of the timeout draws a probe, and a tenth of the timeout and a round trip later its connection is reset.

**Cost.** Two lost packets can cost a connection whose request lacks an id, which every first request does. A station that isn't probed keeps the old assumption.

## Tests
`undone_setpoint_is_confirmed_again`, `lost_reply_confirms_a_rejected_write`, and `a_connection_without_ids_is_reset_before_tcp_can_deliver_a_reply_too_late`.
