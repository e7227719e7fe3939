# 1393: a planned stop or a move loses writes

## Found by
A model that had written none of the product, on the released program.

## How it showed
Bugs 410, 1180, 1240 and 1281 have four ways. In a fifth, a busy serial line kept the source address from the new leader for half the deadline, so that a prompt controller's write was dropped in 10 of 10 stops.

## Cause
A line without ids sends nothing once its node has ceased to lead. The old leader's queued writes stayed open all the same, and the new one waited for them before it took the address.

## Fix
**Open.** [A patch](1393-planned-stops-lose-writes.patch) for the fifth way has a node that follows a successor drop the writes that such a line keeps back. It came too late for anyone to try to break it.

## Test
The simulator's `a_new_leader_does_not_wait_for_writes_that_a_line_without_ids_keeps_from_the_old_one` and the test of bug 410 are expected to fail.
With the patch the former passes, and so do 3,000 seeds without ids. The finder's script then loses no write of the prompt controller in five stops.

## Cost
None is known. The line's queued writes are dropped without the patch too, only later.

## Attempts
Dropping the queue of every serial device at the handover was weighed. One that has ids and only needs pauses can still finish its writes, so the rule goes by the line's own word.
