# 4014: a returning node announces an address by its old chain

## Found by
A model that tested failovers on real processes. 0.6.0 has it too.

## How it showed
A former holder's cable came back. It drew the stations for under a millisecond, and reset them. A write that waited on the true holder then undid a newer one from the next connection, or a resend ran twice.

## Cause
The node stopped being mute as soon as it had a route to a leader, and its own chain still named it.

## Fix
A node begins to announce only once [its copy is current](../lagging-and-distant-nodes.md), or a peer that has been in touch for 250 ms says that the cell has no quorum. That covers a start, a pause and a catch-up too.

## Test
The case `returning_node_announces_its_old_address` watches for the announcement itself, since the wrong write needs a packet within 0.3 ms of it. The simulator has `a_returning_holder_announces_nothing_by_its_old_chain`.

## Cost
A node that has just been paused or without a leader takes an address one round trip later. A leader of 0.7.0 can't be asked, so under it a node waits only until its log matches the first records that it's sent.
