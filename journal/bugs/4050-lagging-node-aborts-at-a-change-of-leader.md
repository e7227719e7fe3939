# 4050: a node that has lagged aborts at a change of leader

## Found by
A model that tested the log's core at size, on real processes. 0.6.0 has it too.

## How it showed
A node relayed 500,000 writes while its disk hung, or 19,000 with alternating receipts while it copied history. The next change of leader ended it with "the engine made a packet of 146523 bytes", so one fault took out two nodes.

## Cause
A node forgot a receipt only when its own copy showed it, or after a minute. It told a new leader all of them in one packet, and the transport asserted that no packet passes 128 KiB.
Two more writers had no such bound. A listing takes 6 bytes for each controller and address, and one write whose device is unknown is listed for each controller, at up to 34 bytes.

## Fix
Receipts go a share at a time, ahead of the proposals. A lagging node [hears from the leader](../lagging-and-distant-nodes.md) which are committed, so it has few.
The sender asserts nothing. The receiver's limit is 2 MiB, and the lists of a cell with 20,000 controllers and as many addresses come to about 1 MB. Packets are still filled to 64 KiB.

## Test
The case `lagging_node_dies_with_its_leader`, `a_backlog_of_receipts_is_told_a_share_at_a_time`, `the_largest_cell_is_listed_in_a_packet_that_its_peer_takes` and `an_overlong_packet_is_refused_and_stops_no_sender`.
The bound on the list of unanswered writes is counted, and not tested.

## Cost
A peer can make a node buffer 2 MiB for one packet. A node of 0.7.0 refuses the listing of a cell so large that it would itself abort.
