# 1803: the resend of a logged read ran twice

## Found by
A model that had written none of the product, on real processes. 0.5.0 has it too.

## How it showed
A UDP station had counted 300 ids, and lost the answer to a read that `logged_reads` lists. Its resend ran again, though that of a write doesn't.

## Cause
The session took only a write's function for a possible resend, and knows no `logged_reads`.

## Fix
A frame with the bytes of its connection's last logged request counts as a write too.

## Test
`the_resend_of_a_logged_read_is_held_back_like_that_of_a_write`, and the finder's script.

## Cost
None.

## Attempts
The same script showed a second run if the resend goes to another node, or to one that has restarted. So did pymodbus, when a fault had moved its floating address. That belongs to [bug 1511](1511-udp-answer-counts-when-sent.md).
