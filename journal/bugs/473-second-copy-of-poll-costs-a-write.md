# 473: the second copy of a slow poll costs its station's next write

## Found by
A model that was asked to break the fix of [bug 455](455-blip-reorders-polls.md), on real nodes.

## How it showed
A follower's cable was out for 45 ms under a poll of 0.4 s. The station got its answer and wrote at once. That write was dropped as `controller_busy`, in 5 of 5 rounds.

## Cause
A node sends its open polls again when its route changes. The leader doesn't know the second copy from a new poll, so the device works on it though the first has been answered.

## Fix
None. It is open. The drop is logged, and the station's retry runs once.

## Test
The simulator's `the_second_copy_of_a_poll_that_has_been_answered_costs_no_write` is marked as expected to fail.

## Cost
None.

## Attempts
Waiting for the second copy's answer spares the write, but doubles the poll's time. That was the first fix of bug 455, and was undone.
A leader could drop a copy of a poll that it still has. That would need the first copy's answer to count even out of turn, and came too late to be tried by a tester.
