# 76: routes stay wrong after an interface goes down or a node is killed

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
- With a third interface, `ifdown eth1; ifup eth1` left the controller routed by the third for good.
- A killed node's routes outlived the plant file that had asked for them.
- After `lo` went down and up, a dead node's kernel answered ARP for a floating address.

## Cause
- The choice of the isolated interface asked the kernel for its route, and so confirmed the node's own earlier guess.
- A process removed only what it had added itself.
- The kernel adds an address's local route again each time that loopback comes up.

## Fix
- The choice looks only at other software's routes, and replaces the node's own.
- A node's routes carry a metric that follows from its name and peer port. At its start it adopts all that have it, and
  removes the unwanted. That also clears what `doctor --node` leaves.
- The `throw` route that hid the local route for a moment now stays, unless other software assigns the address.

## Test
`the_operators_route_to_a_controller_counts_again_when_its_interface_is_back`,
`a_node_removes_what_its_killed_process_left_and_nothing_of_another_node` and
`a_dead_node_answers_no_arp_after_its_loopback_has_been_down`, in the address crate's `tests/kernel.rs`.

## Cost
None in service. Bugs 141, 142 and 146 came from this fix.

## Attempts
Removing every route of protocol 183 would have hit another node on the same machine. A list in the data folder would
have been lost with that folder. The metric needs no state.
