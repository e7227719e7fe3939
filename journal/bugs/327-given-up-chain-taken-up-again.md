# 327: old nodes go on with a chain that was given up

## Found by
A model that followed a tester's lead, on real processes.

## How it showed
A cell that had run was forgotten, and given three other nodes. Those waited for the old ones, which were off, and an operator accepted the loss.
The old nodes were then started with the new bundle. Both sets guarded the cell, each with its own chain.

## Cause
A run beats a forgetting, so the old nodes kept the cell. A run after the forgetting beats both, but only `init` carried that news.

## Fix
A node whose key folder has forgotten a cell that ran on it asks the cell's new nodes, before it opens the cell and every 2 s from then on.
It gives up the cell if one of them has run it since. Its records stay in its folder. Since 0.7.0 it doesn't open the cell until one of them has answered.

An old key folder forgets nothing, since it never knew of the cell. It leaves a doubt instead. So a cell that begins on an accepted loss while it is in doubt
now counts as forgotten once more, and the old nodes also ask when their key folder has a doubt. A doubt that was settled by an answer displaces nothing.

It is still open in three cases. `status` tells the operator to keep the old nodes off before it names `accept-loss`.

- The old nodes have their old bundle. They then hold and hear what a plant does after a power cut, and must go on.
- The old chain had been moved. A move outranks any forgetting in a merge, because the nodes of one chain can differ on when it was forgotten.
- The old chain itself began after a forgetting that the old key folder lacks.

The last two were found by reading, and were not staged.

## Test
In `crates/qgate/tests/node/births.rs`, `nodes_whose_chain_was_given_up_do_not_take_it_up_again`, `nodes_whose_chain_was_given_up_stop_waiting_once_they_reach_the_new_ones` and
`nodes_that_an_old_key_folder_did_not_know_of_do_not_take_up_a_chain_that_was_given_up` were seen to fail without their parts of the fix.
`nodes_whose_chain_was_given_up_do_not_take_it_up_out_of_reach_of_the_new_ones` was expected to fail until 0.7.0.

## Cost
Until `init` has put such a cell right, its nodes' start waits up to a few seconds for each new node that is silent.

## Attempts
Waiting for the new nodes' word was first rejected, since it stops a sound cell for a mistaken `--forget`. The rest were not built. Yielding to any other set of nodes that has run the cell
would let a second chain that notes no loss displace the first. So would an `init` that took every doubt for a forgetting. Each new node could date the forgetting by its own clock,
which would close the third case, but a node closes and reopens a cell whenever that date changes.
