# 1393: a planned stop or a move loses writes

## Found by
A model that had written none of the product, on the released program.

## How it showed
Bugs 410, 1180, 1240 and 1281 have four ways. In a fifth, a busy serial line kept the source address from the new leader for half the deadline, so that a prompt controller's write was dropped in 10 of 10 stops.

## Cause
A line without ids sends nothing once its node has ceased to lead. The old leader's queued writes stayed open all the same, and the new one waited for them before it took the address.

## Fix
In the fifth way, a node that follows a successor now drops the writes that such a line keeps back. **The other four are open.**

## Test
The simulator's `a_new_leader_does_not_wait_for_writes_that_a_line_without_ids_keeps_from_the_old_one` failed before the fix. The test of bug 410 is still expected to fail.
With the fix the former passes, and so do 3,000 seeds without ids. The finder's script then loses no write of the prompt controller in five stops.

## Cost
None is known. The line's queued writes are dropped without the fix too, only later.

## Attempts
Dropping the queue of every serial device at the handover was weighed. One that has ids and only needs pauses can still finish its writes, so the rule goes by the line's own word.
