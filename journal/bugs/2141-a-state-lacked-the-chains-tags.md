# 2141: a state said that the log had no such write

## Found by
A model that tried the console of 0.6.0 in a browser.

## How it showed
After a revision changed the tags, a state had no tagged value, and two confirmed values were uncertain.

## Cause
The node that answered lacked the chain's revision.

## Fix
Such a node is asked last. If it alone answers, the page no longer denies the write beside its note. [The decisions](../answers-of-a-lagging-node.md) have the options.

## Test
`a_state_has_the_tags_of_the_chain_whichever_node_lacks_them`.
