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
It gives up the cell if one of them has run it since. Its records stay in its folder.

It is still open if the old nodes have their old bundle, or can't reach the new ones, or if the new key folder never knew of the cell and so forgot nothing.
In the first case they hold what a plant holds after a power cut, and must go on. `status` tells the operator to keep them off before it names `accept-loss`.

## Test
In `crates/qgate/tests/node/births.rs`, the two tests named `nodes_whose_chain_was_given_up_*` were seen to fail without the fix.
`nodes_that_an_old_key_folder_did_not_know_of_do_not_take_up_a_chain_that_was_given_up` shows what is left, and is expected to fail.

## Cost
Until `init` has put such a cell right, its nodes' start waits up to a few seconds for each new node that is silent.

## Attempts
Neither of these was built. Waiting for the new nodes' word would stop a sound cell for a mistaken `--forget`. Yielding to any other set of nodes that has run the cell
would let a second chain that notes no loss displace the first. The last open case needs the roster to record that a doubt was overruled.
