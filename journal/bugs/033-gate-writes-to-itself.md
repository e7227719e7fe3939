# 33: in a retrofit the gate writes to itself

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
With `use_source_address = false`, either the node's routes were flushed or a node started with its isolated interface
down. The leader reached the gate's own floating address by the stations' interface. It logged writes as `forwarded`
that no controller got, logged them again as from a node, and could keep the cell shut.

## Cause
Only the routing table kept a line from the gate, and that is put right every 2 s at best. The guard at the station port
knew only source addresses. The route that forbids every other way was added only after the isolated interface had been
found.

## Fix
A line may dial one of its node's own floating addresses only by the interface on which the controller has answered ARP,
and its socket is bound to that interface, with or without the fence (`address/src/ways.rs`). With no such evidence it
has no route. The forbidding route is now added first.

## Test
`a_leader_whose_route_leads_to_the_gate_does_not_write_to_it` and
`a_node_that_starts_with_its_isolated_interface_down_has_no_route_to_the_gate`, in `crates/qgate/tests/field/routes.rs`.

## Cost
One lock for each dial. After a flush of the routes, writes can wait for up to 3 s.

## Attempts
Refusing the nodes' addresses at the station port is not enough: the holder's kernel acknowledges the write before its
process can refuse, and that acknowledgement is what `forwarded` means.
My first test passed without the fix. It bent every node's route, so the leader was the holder, which doesn't answer its
own ARP. The lead has to be drawn to another node first.
