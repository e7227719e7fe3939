# 2143: working nodes, cells and controllers counted as down

## Found by
A model that tried the console of 0.6.0 in a browser.

## How it showed
A new cell that waited for its third node gave "Nodes up 0 of 3", with advice on destroyed disks. One hung controller made the page count a cell less than `status` did. A controller that one follower lacked was down.

## Cause
A cell without a chain is in the same phase as one that recovers. The page had a count of its own, and any node's lack outweighed the leader's word.

## Fix
Each is now told apart. [The decisions](../answers-of-a-lagging-node.md) have the options.

## Test
`a_new_cell_that_waits_for_its_third_node_leaves_the_other_two_up`, `a_controller_that_only_a_follower_lacks_is_not_down`, and `trouble.mjs` for the page.
