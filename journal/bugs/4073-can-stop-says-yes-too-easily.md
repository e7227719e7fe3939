# 4073: `status --can-stop` says yes, and the stop then costs writes

## Found by
Two models, which tested the operator's tools and the known limits on real processes.

## How it showed
With 22 ms of delay on c's cable, it let a stop, and 0 of 30 writes passed. With c pausing every 3.5 s, the manual's loop asked until a yes came, and 50 of 700 were lost. Two loops both got a yes. After a change of the leader's `admin_port` it said no for ever.

## Cause
It asked whether the two nodes hear each other, and not how soon. It looked at six seconds, and at a node that had only just started. It kept no state. A new admin port opened only with the restart.

## Fix
- The two remaining nodes must each find their link quick enough for a commit, by the measure of bug 4052, and it must not keep losing packets.
- A stall or a slow flush that has recurred counts until it has stayed away for three times its longest gap, and a node must have run for 8 s.
- A yes is reserved on every node of the cells, for a minute or until the node is back. Commands ask the nodes in one order, so two can't block each other, and none has anything to give back.
- A new admin port opens beside the old one.

A whole calm minute was the first idea. It would add a minute to each node of every patch, and tells no more about a pause that has come twice. The leader alone could grant the yes, but it is often the node that stops.

[Bug 4320](4320-can-stop-trusts-a-ping.md) is what remains.

## Test
The cases `can_stop_ignores_a_slow_link`, `can_stop_misses_a_node_that_keeps_pausing`, `two_patching_tools_stop_a_cell` and `can_stop_waits_for_a_moved_admin_port`, and the tests in `moments.rs` and `server/stops.rs`.

## Cost
Patching takes up to 10 s more for each node. A question that no stop follows holds the node's peers up for a minute, and a viewer's token can ask it.
Nodes of 0.7.0 reserve nothing and time no link. A pause that comes less often than every 30 s can still be missed.
