# 139: a node that starts on a partly blocked network takes another host's address

## Found by
A model that was asked to break the first fixes of addresses and names, and had written none of them.

## How it showed
Another device had the cell's floating address. Either one node started on a port that passed broadcasts to it and
nothing from it, or all three started while their switch's uplink was blocked. About 460 of the device's writes then
went to the cell's controller.

## Cause
The fix of bug 17 took any overheard packet for proof that a probe would reach everybody.

## Fix
The first case is fixed: a node needs an answer to a probe of its own. Overheard hosts serve as witnesses, and nodes
answer each other's first probes.
The second is fixed from the moment that the host can be heard. For ten minutes after a node has seen an address without a holder, it goes on probing. If a host answers,
the node announces the address in that host's name, under the epoch 0. That sends the stations back, and makes all three nodes give the address up.
A node that starts while a peer holds the address begins no probation of its own, so a restart doesn't hand a later rival the address. It takes over what is left of its peers', which they state in the padding of their ARP packets.
That mark also tells a node's packets from a stranger's. A node that had just started used to report the holder as another host, if it heard one of its requests before an announcement.

Two more things are left, and no rule can mend either. While the link is blocked, the network is the same as one without that host, in which the cell must take its address.
And a host that was hidden for longer than the probation looks just like one that was set up later. Yielding to that would send the cell's own stations to a wrong device, unlogged.

## Test
`a_node_that_hears_and_is_not_heard_takes_no_address`, `nodes_with_no_witness_answer_each_other` and `a_host_that_a_blocked_link_hid_gets_its_address_back_from_all_nodes` in
`speakers/tests.rs`. So are `restarting_all_nodes_in_turn_neither_ends_the_probation_nor_extends_it` and `a_node_that_starts_takes_no_word_of_the_holders_for_a_strangers`, which were seen to fail without the mark.
`blocked_uplink_takes_used_address` in `tools/faults/cases` was seen to fail before the fix and to pass after it.
`hidden_host_loses_writes_meanwhile` shows what is left, and is expected to fail.

## Cost
Up to two more ARP packets a second for each peer, until some node holds the address. During the probation, one probe a second for each address, within the four routine checks a second that a node has.
So a node with a hall's addresses takes up to a minute and a half to find the host. A rival that is set up in those ten minutes gets the address.
If a switch rewrites ARP packets and strips their padding, a restart of all three nodes still ends the probation early.

## Attempts
A probation was first set aside because only the holder would hear the answer, and each of its peers would take the address in turn. The announcement under epoch 0 settles that.
Putting the time that is left into the tag beside the epoch was set aside. A node of 0.3.0 would take such an announcement for a stranger's, and not yield during an upgrade.
