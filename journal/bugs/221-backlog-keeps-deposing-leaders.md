# 221: One failover with a long backlog stops every cell of the nodes

## Found by
A model that had written none of the product, as it tried the core on commit 373e9f8.

## How it showed
A flood filled the queues of eight slow controllers with a deadline of 5 s, and their leader was killed. The nodes then deposed each other for 25 to
over 150 s, and a prompt cell on the same loop lost all its writes. It took about 25,000 open writes.

## Cause
Two pieces of work grew with the square of the open writes, and were redone at each change of leader. A node told its peers of every sealed open
write, and decoded and sorted them all again for each 4 KiB. A new leader scanned all its holds for each write that it added or resolved. Each stalled
the loop for long enough to start the next election.

## Fix
A peer keeps only the newest such write for each controller, so it is told only that. The holds are kept in the order of their writes.

## Test
The case `backlog_keeps_deposing_leaders` had no service after 60 s without the fix, and had it after 3 s with it. The finder's script passes.

## Cost
None. A failover with 40,000 to 60,000 open writes still costs the loop's other cells 2 to 4 s, on a machine that was busy with other work. A profile
of that shows no single cause.

## Attempts
The first one worked.
