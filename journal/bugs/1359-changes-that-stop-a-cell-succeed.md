# 1359: changes that stop a cell succeed

## Found by
A model that had written none of the product, on commit 53f97479.

## How it showed
`apply` took a source address on no network, and `move` took a cell to nodes that reached no controller. Going back by the manual kept the later limits.

## Cause
A node looked at addresses and paths only once it ran the cell with them, and nothing read the result. The manual's step copied only the plant file.

## Fix
The rehearsal checks that a running cell's new address is on a network of the node, and probes a new source address by ARP. `move` takes no node out while a remaining one lacks a controller or an address that it has. The manual's step copies all the files.

Since 0.7.0 the rehearsal also objects to a source address on a network that leads to no controller, to the first or last address of a subnet, and to a new floating address that a host answers for. The three tests of those in `unfit.rs` were expected to fail before.

`move` also waits while the leaving node alone has an earlier revision (bug 1270).

A second model found that `move` went by pings, so it took a cell to nodes that a controller answers but admits no connection from. Since 0.7.0 it waits, between an old node's handover and its replacement, until a remaining node has connected to each controller that the old one had. If none has within 10 s, the old node takes its place again and leads.

## Test
Both tests in `crates/qgate/tests/field/unfit.rs` were seen to fail on the program of 0.5.0, and to pass with the fix. Only the tester's script covers the manual's step. `a_move_takes_no_node_out_that_alone_has_a_revision` was seen in the same way. A first test of that, a move after seven idle seconds, passed on 0.5.0 too.

`move_to_nodes_that_only_ping` was expected to fail until the wait was added.

## Cost
The wait usually adds one or two reports, in which the cell has no spare. Where the new nodes are refused, the cell takes no writes for those 10 s, and is left with one node that can serve it.
A new source address adds 150 ms to the rehearsal. A move to unfit nodes stops after its first step, not before it. So does a new floating address. If its holder is about to give it up, or is software such as keepalived, it takes `--force`. A new cell's addresses aren't checked, since its network may not be cabled yet.

## Attempts
A trial connection could displace the leader's on a device that has only one, and wouldn't come from the source address, so it was not built. Having the first new node lead for a trial would stop the move with two old nodes left. But that is one more change of leader in every healthy move, and an ordered handover must wind down slow requests as a stop does. The lead leaves with the last old node anyway, so the check goes there.

The test of the move once blamed an old node. Its bridge had no fixed hardware address, and so can take that of a port which is added. That is the likely cause, and the test now fixes the address.

Three more checks were built for 0.6.0, and left out because they came too late for a trial by another model. The first two are now in, and the second covers a first floating address too, since the nodes would take that as soon as its host was switched off:

| check | result |
| --- | --- |
| `apply` refuses a source address unless, for some controller, it is on the interface that leads there or in a subnet with it. | Its expected failure passed. It wasn't tried on a retrofit. |
| `apply` probes a floating address that replaces an earlier one. A first one stops nothing, and its former holder may still have it. | Its expected failure passed. |
| `move` ends by waiting up to 10 s for the new leader to connect to each controller that the old one had. | In `move_to_nodes_that_only_ping`, the command exited with 1 and not 0. The cell had still stopped. |
