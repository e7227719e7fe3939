# 35: UDP writes pass unlogged after a routing rule is added or flushed

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
In a retrofit on machines that forward packets, `ip rule add` without a priority put a rule ahead of the node's.
Modbus/UDP writes then reached the controller unlogged, and the gate served nobody. Deleting the node's rules let them
through for up to 2 s.

## Cause
The node's own route to the controller was in the main table, where it served forwarded packets too, and only a rule
stood in their way. The rules had fixed priorities, and were checked only for being there, every 2 s.

## Fix
The route to a retrofitted controller is now in table 187, which only the machine's own packets use, so a missing or
overtaken rule fails closed. The node looks at the rules every 40 ms, and moves its own ahead of any other.

## Test
`no_change_of_the_routing_rules_lets_a_packet_past_a_retrofit`, in the address crate's `tests/kernel.rs`.

## Cost
One small netlink dump every 40 ms. Where the machine has a route of its own to the controller, and a station uses it as
a router, root can still open that way for 40 ms by changing the rules.

## Attempts
Priority 0 can't be overtaken, and I nearly took it. But the kernel then gives 0 to every later rule that names no
priority, and appends it where it would have gone first. That reverses the two rules of wg-quick.
