# 2341: a new cell can log a break

## Found by
A model that had written none of the code, in [a campaign of rolling restarts](../check-of-the-new-rules.md) on real nodes, with seed 70721.

## How it showed
Three of eight new cells had their second term 5 ms after their first, with no fault, and that term said "after a break". No write had come yet. One more of 22 starts showed it, with seed 70715.

## Cause
A node is warm only once it has seen its term's record committed. A second term that begins before two nodes have seen that has a log which isn't empty, and too few warm nodes.

It is no regression, since 0.6.0 logged no breaks at all.

## Fix
A full member whose log is empty is warm. It has acknowledged nothing, so it has nothing to forget, and its process remembers all that it acknowledges later. A node with a wiped disk is no full member until it has recovered.

## Test
`nor_does_the_loss_of_a_new_cells_first_leader` in the simulator, which was an expected failure.

## Attempts
A cold node can't tell such a log from one that was set back to its first records, so the rule goes by what the process has seen, and not by what the log holds.

The first fix had such a node say so from its start. That moved one status message, and two scripted tests of the simulator then met other chances. `consent_to_the_loss_of_two_disks_does_not_cover_the_third` failed in 6 of 200 seeds, since it copies a disk that may lack a record which the other two have just committed. The node now says so only from the second term on, which is the first that can follow a break.
