# 2860: a cell's new node waited for records that its spare never had

## Found by
The simulator's `cell_outlasts_the_loss_of_either_node_that_stays_at_any_step`, once a change of the loops' pace had shifted its timing.

## How it showed
The leader was killed 2 ms after the new node of a move had begun to copy. The new node copied all that the other node had, and stayed in recovery. The cell took no writes until the leader came back.

## Cause
This is from the trace and the code. The leader had named an end that included a record which it had sent to nobody. The copy went on from the spare, which could never reach that end.
The old node's last word lets a new node join one peer alone, but that choice was never made during a copy.

## Fix
A copy from a spare no longer rules out a sole witness. The node starts its rounds again with that witness, as it already did when the spare was lost too, and keeps what it has copied.

## Test
That test fails at seed 90 without the fix.

## A copy without a spare
A second reader found by the code that a copy with no spare still waited for a dead source, although the other peer vouched. `cell_outlasts_the_loss_of_the_only_source_of_a_copy` stages that, by giving the other peer a new session during the copy. The cell stopped in 10 of its 24 runs.
So the rule is now that only a copy from its first source, while that is alive, rules out a sole witness.

A reset of the link alone didn't stage it, since the copy had gone over to the spare before the new session began.
