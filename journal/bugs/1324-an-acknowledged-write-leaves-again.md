# 1324: a copy of an acknowledged write passes the fence late

## Found by
A model that had written none of the product, on the released program.

## How it showed
TCP's repeat of a write waited for ARP, and left a second after the deadline. The controller's TCP discarded it, so the write ran once. The three late writes of bug 761 are still unexplained.

## Cause
The fence goes by a TCP socket's present mark, which the next poll lifts.

## Fix
None yet.

## Test
The case `acknowledged_write_leaves_again` is expected to show it.

## Cost
None.

## Attempts
None was built. Dropping a segment whose own mark has expired would bring back bug 78, in which a firewall restores an old mark on every later packet. Keeping the socket's mark until its copies have left would hold polls up instead.
