# 2341: a new cell can log a break

## Found by
A model that had written none of the code, in [a campaign of rolling restarts](../check-of-the-new-rules.md) on real nodes, with seed 70721.

## How it showed
Three of eight new cells had their second term 5 ms after their first, with no fault, and that term said "after a break". No write had come yet. One more of 22 starts showed it, with seed 70715.

## Cause
A node is warm only once it has seen its term's record committed. A second term that begins before two nodes have seen that has a log which isn't empty, and too few warm nodes.

It is no regression, since 0.6.0 logged no breaks at all.

## Fix
None. It errs on the safe side, and a new cell has no value that it could make uncertain. `verify` lists the break and passes.

## Test
`nor_does_the_loss_of_a_new_cells_first_leader` in the simulator, which is expected to fail.

## Attempts
None was made. A cold node can't tell such a log from one that was set back to its first records, unless it also knows that its own process wrote them.
