# 1324: a copy of an acknowledged write passes the fence late

## Found by
A model that had written none of the product, on the released program.

## How it showed
TCP's repeat of a write waited for ARP, and left a second after the deadline. The controller's TCP discarded it, so the write ran once. The three late writes of bug 761 are still unexplained.

## Cause
The fence goes by a TCP socket's present mark, which the next poll lifts.

## Fix
TCP stamps each segment with the time of its sending. One that reaches the fence over a millisecond later must meet its own mark as well as its socket's.
A firewall that rewrites the marks of TCP still lets such a copy out.

## Test
The case `acknowledged_write_leaves_again` showed the fault, and passes. So does the finder's script.

## Cost
One more look at the clock for each marked segment. Under a firewall that restores old marks, a fresh segment that has waited for ARP is dropped, and must be repeated.

## Attempts
Dropping every segment whose own mark has expired would bring back bug 78, in which a firewall restores an old mark on every later packet. Keeping the socket's mark until its copies have left would hold polls up instead. We built neither.
